# H318: Scans that wait for a dead shard fail those of healthy shards

**Found by** an independent tester, a model.

**Symptom.** While one event loop got 300 scans a second for a shard without a majority, 21 to 23 of 50 scans and 12 to 26 of 50 saves of 200 KB on a healthy shard got `OVERLOADED`, in 3 of 3 runs. Small saves and point reads were unaffected.

**Cause.** All large requests share one `CreditQueue`, that of `ALL_SHARDS`. `Admission.isAnswering` is always true for it, so the requests for a silent shard take all its credits.

**Fix.** [Stalled requests](../stalled-requests.md) return their credits, and a large request for a silent shard waits in that shard's queue, where it holds nothing. The same covers scans that wait for an intent, feed and backup pages, and large commits and stagings.

**Tests.** `DeadShardIsolationTest#scansOfDeadShardDelayNoScanOfHealthyShard` was the expected failure. `#blockedScansDelayNoOtherScan`, `#requestsForDeadShardLeaveRoomForABurst` and `RequestIsolationTest` are new.

**Cost.** A save pays for a few more branches, which was not measured. A large request that waits for an outage can end before its timeout once half of the node's memory budget is in use.

**What remains.** Beyond a quarter of a loop's request limit, stalled requests keep their credits. The expected failure is `DeadShardIsolationTest#blockedScansBeyondTheLimitOfStalledRequestsDelayNoOtherScan`, with 400 blocked scans where that quarter is 256. Its assertion holds with 250. No test covers the keys that waiting commits hold in memory.
