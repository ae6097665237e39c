# H63: an exhausted follower takes a new allowance at each start

**Found by** an independent tester of the fixes, a model, on real processes.

**Symptom.** The manual allows such a follower a quarter of its free space to catch up. Over six starts, its free space fell from 45 MiB to 4 MiB.

**Cause.** `DiskSpaceMonitor.catchUpBytes` is only in memory, so it is 0 at each start. The store also writes each entry again, which the allowance does not count.

**Fix.** The used allowance is the name of an empty file beside the replicas' marks, which needs no space. It is removed when the disk is no longer exhausted.
A fixed minimum of free space was [rejected](../disk-budget.md).

**Tests.** `FullDiskBacklogTest#boundsTheStoredBacklogAcrossRestarts` was the expected failure.
`boundsTheSumOfBacklogEntriesThatEachFit`, with the patch `disk-full-backlog-sum`, shows the limit within one start.
