# H88: a damaged replica does not rejoin after an accepted loss has outvoted it

In 0.8.0, the [recovery protocol](../recovery-protocol.md) replaces the rules below. The tests are `AcceptedLossTest` in `raft` and in `simulation`. The rest of this file describes earlier releases.

**Found by** an independent tester of the fix of L45, a model, on real processes.

**Symptom.** Two wiped nodes accept a data loss, while the third, which has a damaged value, is paused for 6 s. That node is still not ready 40 s later, also after the damaged key is overwritten.
It showed in 3 of 3 runs, and in 0 of 2 with a pause of 2.5 s.

**Causes.** The replica compares the new leader's admission index with a membership index of its abandoned log, and drops that leader's messages.
It also accepts no snapshot that ends below its own commit index.

**Failed attempt.** In commit 682b3e22, a replica that needed a snapshot followed a leader whose term showed an accepted loss after the replica's last commit. It discarded its own admission index,
and accepted that leader's snapshot at any index. An independent tester of that commit, a model, found two regressions on real processes. Both are worse than H88, so that part was reverted.

- The snapshot erased the last copy of commits that a variant of [L45](L45-accepted-loss-outvotes-damaged-replica.md) had outvoted. A second recovery returned 0 of 24 keys in 1 run, against 24 of 24 in 2 of 2 runs on 0.6.0.
- The repaired replica stopped truncating its log, in 2 of 2 runs. On 768 MiB disks, the log reached 673 MiB and the shard returned `DISK_FULL`. By reading, `LogRetention.reset` keeps the truncated index of the abandoned log.

**A variant blocks the shard.** The same tester killed one of the two other nodes seconds after the damaged replica was outvoted, and started both again. The shard refused all reads with all nodes running, in 4 of 4 runs with the attempt and 1 of 2 on 0.6.0.
It did not in 1 run with 40 s before the kill. The restarted node wins an all-voter election with commit index 0, so no entry commits without the damaged replica, which refuses the leader's snapshot.
Accepting the loss on the returned damaged node while another node is down also blocked the shard, in 2 of 2 runs, and 1 of 1 on 0.6.0.

**Workaround.** Wipe the outvoted node.

**Test.** The expected failure is `AcceptedLossTest#repairsADamagedReplicaWhoseCommitsWereDiscarded`.
