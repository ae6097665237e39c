# H305: Four blocked watches stop all other watches of a healthy shard

**Found by** an independent tester, a model.

**Symptom.** With two of five nodes down and intents stranded in 12 watched partitions, 8 of 8 watches of a partition without an intent got `UNAVAILABLE`, in 2 of 2 runs. The same scan without `wait_millis` took 0.02 s.

**Cause.** `WatchTable.ShardWatches.startReads` runs four reads for each shard at a time, and a read that waits for an intent keeps its slot until its timeout.

**Fix.** The leader reports a read that a [stalled intent](../stalled-requests.md) blocks, and the watch then frees its slot. That takes one round trip, so any number of blocked watches pass quickly. A timeout for each slot was rejected: at 50 ms, 1,000 blocked watches would hold the others for 12 s.

**Tests.** `DeadShardIsolationTest#blockedWatchesDelayNoWatchOfAnotherPartition` was the expected failure. `RequestIsolationTest` has it too.

**Cost.** The report needs cluster version 2, so the bug remains until an upgrade is finalized.
