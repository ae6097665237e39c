# P36: the idle probe ignored a failed sync

**Found by** an independent tester of the second fix of [W55](W55-status-misses-blocked-disks.md), a model, on real processes. That fix added the probe, and no release has it.

**How it showed.** A preloaded library made directory syncs fail with EIO. In two runs, an idle node saw 8 and 7 failures, logged no warning and stayed ready. A failed sync must halt the node.

**Cause.** `LoopThread.probeDisk` had one handler for opening the directory, setting its modification time and syncing it, which logged at debug level.

**Fix.** A failed sync halts the node with code 70, and the log names the directory. A failure of the two earlier steps, as without free descriptors or on a full disk, still only skips the probe.
With the tester's script, the node halted after the first failure.

**Test.** `BlockedSyncShutdownTest#haltsIfTheSyncOfTheIdleProbeFails` fails with the patch `halt-idle-probe-sync`.

**Cost.** An idle node halts on any error of that sync, including ENOSPC.
