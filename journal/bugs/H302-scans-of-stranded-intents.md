# H302: Scans of stranded intents stop a healthy shard

**Found by** an independent tester, a model.

**Symptom.** With 51,000 intents of a dead home shard in one partition, ten scans a second with `limit` 20 failed 94 to 100% of that shard's unrelated reads and commits, in 5 of 5 runs. It ended when the scans stopped.

**Cause.** By thread dumps, `RangeRead.findBlockers` visits every claimed key of the range on the event loop, whatever the limit, and joins one `ReadQueue` for each. By reading, every resend repeats that.

**Fix.** A scan visits the keys in use in its own order, from its cursor on, and at most 256 more than its limit. Its page ends with a cursor before the first key that it has not visited. It joins the queues of at most 16 keys with intents older than 1 s, and continues once those are settled.

That was not enough. At a load of 130 on 32 cores, 17% of the unrelated reads still failed in one run, and 4.8% in the next. A profile showed two nodes sorting the keys: the first range search sorted all 51,000 in one turn, and the leadership then moved. `KeyCache` now sorts 2,048 keys per tick, and range searches wait for that. The script then passed at a load of about 100. At ten times its size it found [H810](H810-inherited-intents-depose-each-leader.md), and passed after that fix.

**Cost.** A page over more keys in use than that is shorter, or empty. The first range search among many keys waits one tick for each 2,048. A save is unchanged.

**Tests.** `DeadShardIsolationTest#scanWithSmallLimitVisitsFewStrandedIntents`, `ScanBlockersTest` and `StrandedRangeTest#firstScanWaitsUntilKeysAreSorted`.
