# W55: `status` found no problem while blocked disks failed every request

**Found by** an independent tester of request histories, a model.

**How it showed.** The syncs of all three nodes blocked for 30 s, and every commit and read got 503. `status` printed "No problems found" and exited with 0, and each `/readyz` answered 200.
With two blocked disks, it named neither, and advised checking the network.

**Cause.** A group counted as serving if it had a leader, which heartbeats keep without a disk. A disk counted as slow only beside faster peers. `safe-to-stop`, `drain`, the status page and `cedartx_replica_serving` had the same inputs.

**Fix.** A replica reports `disk_blocked` while a sync, a store write or the point loads of its loop have made no progress for 5 s.

| Reader | Effect |
|---|---|
| `status`, the status page | They name the node. A group does not serve if its leader is blocked, or if every majority of its voters needs a blocked disk |
| `safe-to-stop`, `drain` | A blocked replica is not healthy |
| `/readyz` | 503 |
| `cedartx_replica_serving` | 0 on a blocked leader |

**Tests.** `BlockedDiskReportTest` and `BlockedDiskStatusTest`, with the patches `operator-blocked-disk-*`, and "the status page is green only while the cluster serves" in `tests/status-page.test.ts`.

## Range loads, idle loops and blocked followers

**Found by** an independent tester of this fix, a model, on real processes. The code before the fix has the same bug.

**How it showed.** Every `pread` in the data directory blocked while clients scanned, and no point load needed the disk. With three blocked nodes, 60 of 60 scans got 503.
With one blocked leader, 24 of 24 scans of its shard got 503, and it kept its leaderships for 30 s. In two runs of each case, `status` printed "No problems found" and exited with 0,
`/readyz` answered 200, and `safe-to-stop` exited with 0. With point reads instead of scans, `status` named the disks.

**Cause.** `AsyncStore.pollLoadProgress` counts only point loads, and any finished one hides a blocked one. Also, a loop without I/O reported nothing, and the metric of a leader ignored its followers' disks.

**Fix.**

- Each running load task has a `LoadProgress`, which every read of a range load resets. A range load's wait for the writer counts too.
- After 1 s without a log sync, `IdleDiskProbe` sets the modification time of the loop's directory, and syncs it.
- Both waits count only from 5 s on. They then cause a report and a handover, like a blocked sync.
- A leader lists the voters with a disk delay of 5 s and no progress in `blocked_disk_ids`. The metric is 0 if every majority needs one of them.

With the tester's script and one blocked leader, 2 scans got 503 before the handover, and `status` named the disk.

**Tests.** `LoadProgressTest`, `IdleDiskProbeTest`, `BlockedDiskReportTest#reportsTheBlockedDisksOfIdleFollowersAlsoOnTheLeader` and `ServingMetricTest`, with the patches `operator-blocked-disk-*`.

**Cost.** An idle loop syncs once a second. A single cursor step of 5 s counts as a blocked disk.
