# H87: SIGTERM does not end a node whose syncs block

**Found by** an independent tester of the fix of [W55](W55-status-misses-blocked-disks.md), a model, on real processes. The code before that fix has the same bug.

**How it showed.** A preloaded library blocked the syncs of one node. `safe-to-stop` and `drain` succeeded, but the node did not exit within 45 s of SIGTERM, in 2 of 2 runs.
It exited with 0 when the syncs resumed, and at once on a healthy disk.

**Cause.** `Node.close` has a timeout for the handover, but none for `resources.close()`. There, `BackgroundTasks.close` waits for every running task of the log or the store.

**Fix.** `ShutdownDeadline` ends the process 8 s after SIGTERM, with code 0 and a warning. That is equivalent to SIGKILL, which loses no acknowledged commit. The stop of a decommissioned node has the same deadline, with code 81.
The tester's script then saw an exit after 8.3 s.

**Rejected.** A timeout in `BackgroundTasks.close`: the store would free native memory that a running task still uses.

**Tests.** `BlockedSyncShutdownTest#exitsIfALogTaskBlocks` failed before, and has the patch `halt-sigterm-deadline`. `#failsReadinessAndExitsWithZeroOnSigtermIfSyncsBlock` sends the signal.

**Cost and limits.** A healthy stop that takes over 8 s is cut short too. A thread in uninterruptible kernel I/O delays any exit, also after SIGKILL.

## A decommissioned node whose syncs block does not exit

**Found by** an independent tester of this fix, a model, on real processes. Release 0.6.0 has the same bug.

**How it showed.** A node's syncs were blocked, and `node decommission` moved its replicas and succeeded. The node had not exited 30 s later, in 2 of 2 runs. It exited with 81 when the syncs resumed.
The cluster kept serving.

**Cause.** `Node.waitForDecommission` waited until the map with the decommission was durable, so `ShutdownDeadline` never started.

**Fix.** It also asks the loops every 2 s whether the newest committed map that they know has the decommission. That needs no notification through the environment interfaces.

**Test.** `BlockedSyncShutdownTest#exitsAfterItsDecommissionIfSyncsBlock`, an expected failure before.

**Cost.** Such a node exits without the stored map. If it is started again, it must learn of its decommission from a peer.
