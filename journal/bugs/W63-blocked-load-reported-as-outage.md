# W63: `status` reported an outage while only a follower's load was blocked

**Found by** an independent tester of the second fix of [W55](W55-status-misses-blocked-disks.md), a model, on real processes. That fix caused the bug, and no release has it.

**How it showed.** One scan's `pread` blocked on node 0, which handed over its leaderships. Then node 2 stopped. `status` printed "0 of 3 serving" and exited with 1,
and `cedartx_replica_serving` was 0 on some leaders, while 798 of 798 commits succeeded.

**Cause.** `LoopDisk` had one flag for blocked loads and blocked writes. Its readers concluded that the follower could not store entries, but a follower needs no load for that.

**Fix.** A replica's status and its report to peers have `only_loads_blocked`, which is set while syncs, store writes and the idle probe make progress.
`status`, the metric and the status page count such a follower toward a majority. They still name its disk, and a leader with blocked loads still does not serve.
With the tester's script, `status` printed "3 of 3 serving", and the metric was 1 for every group.

**Tests.** `BlockedDiskStatusTest#reportsAnOutageForBlockedLoadsOnlyOnTheLeader` and `BlockedDiskReportTest#distinguishesABlockedLoadFromBlockedSyncs` fail with the patches `operator-blocked-load-*`.
The change of the status page has no test.

**Cost.** One field in each of two messages, which takes no bytes while no load is blocked.
