# H87: SIGTERM does not end a node whose syncs block

**Found by** an independent tester of the fix of [W55](W55-status-misses-blocked-disks.md), a model, on real processes. The code before that fix has the same bug.

**How it showed.** A preloaded library blocked the syncs of one node. `safe-to-stop` and `drain` succeeded, but the node did not exit within 45 s of SIGTERM, in 2 of 2 runs.
It exited with 0 when the syncs resumed, and at once on a healthy disk.

**Cause.** `Node.close` has a timeout for the handover, but none for `resources.close()`. There, `BackgroundTasks.close` waits for every running task of the log or the store.

**Fix.** `ShutdownDeadline` ends the process 8 s after SIGTERM, with code 0 and a warning. That is equivalent to SIGKILL, which loses no acknowledged commit. The stop of a decommissioned node has the same deadline, with code 81.
The tester's script then saw an exit after 8.3 s.

**Rejected.** A timeout in `BackgroundTasks.close`: the store would free native memory that a running task still uses.

**Tests.** `BlockedSyncShutdownTest#exitsIfALogTaskBlocks` failed before, and has the patch `halt-sigterm-deadline`. `#failsReadinessAndExitsWithZeroOnSigtermIfSyncsBlock` sends the signal. The deadline after a decommission has no test.

**Cost and limits.** A healthy stop that takes over 8 s is cut short too. A thread in uninterruptible kernel I/O delays any exit, also after SIGKILL.

## Open: a decommissioned node whose syncs block does not exit

**Found by** an independent tester of this fix, a model, on real processes. Release 0.6.0 has the same bug.

**How it showed.** A node's syncs were blocked, and `node decommission` moved its replicas and succeeded. The node had not exited 30 s later, in 2 of 2 runs. It exited with 81 when the syncs resumed.
The cluster kept serving.

**Cause.** `Node.waitForDecommission` waits until the map with the decommission is durable, so `ShutdownDeadline` never starts.

**Why it is open.** No fix was attempted. `MapAgent` stores one map at a time, so that map does not even reach `MapStore` while an earlier one waits for its sync.
A fix needs a new notification from `MapAgent` through both environment interfaces to `Node`, and an exit without the stored map. There was no time for an independent test of that.

**Test.** `BlockedSyncShutdownTest#exitsAfterItsDecommissionIfSyncsBlock` is an expected failure.
