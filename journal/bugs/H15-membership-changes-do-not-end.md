# H15: membership changes that did not end

**Found by** independent testers of replication and of the operator's tools, both models.

| How it showed | Cause | Fix | Test in `MovePlannerTest` |
|---|---|---|---|
| A decommission during the first growth was accepted, and never finished | The check counted the current voters, but the running move added one, and a shard never shrinks | It counts the move's target, and refuses | `refusesDecommissionThatTheTargetOfRunningMoveCannotAfford` |
| With zones of 4, 1 and 1 nodes, one dead node made the metadata group move endlessly | The live nodes, in two zones, allowed five voters, and the nodes before the rebuild delay only three | The group grows only to the smaller count | `keepsMetadataGroupWhileTheOnlyNodeOfOneZoneIsSilent` |

The patches are `membership-decommission-target` and `membership-metadata-count`. The fixes cost nothing.

The planner knew only whether a node sends heartbeats. `MoveConstraintTracker` now gives it more, in version 6 of the protocol between nodes:

| How it showed | Fix | Test in `BlockedMoveTest` |
|---|---|---|
| A move never ended while the disk of its target or of a remaining voter was blocked | Heartbeats carry the disk's current wait. After the rebuild delay, and at least 10 s, the node's replicas are replaced | `rebuildsOnAnotherNodeIfDiskOfTheTargetIsBlocked`, `replacesRemainingVoterWhoseDiskStaysBlocked` |
| A node with a full disk got new replicas | It is no candidate | `givesNoReplicaToNodeWithFullDisk` |
| Moves that only waited used up the limits | A move stops counting 10 s after its last promotion | `startsAnotherMoveWhileOneWaitsAfterItsTransfer` |

The patches are `membership-planner-*`. The cost is that more moves than `--max-moves` can be unfinished at once.

**Two cases from reading.** A store that is older than its log did not block the election after a power cut (`OutdatedStoreTest`, one history). A single founder whose joiner died
during its first move still waits for that address. That was not run: the founder cannot tell this from being an old copy whose joiner has since led
([L22](L22-founder-copy-serves-alone.md)), and the manual gives the remedy.

**A target whose disk fills during the transfer** kept its move, because an exhausted disk accepts no snapshot chunk. After the rebuild delay, and at least 10 s, the move now gets
another target (`choosesAnotherTargetIfDiskFillsDuringTheTransfer`, patch `membership-planner-exhausted-target`). If the abandoned copy itself had filled the disk,
the planner can choose that node again once the copy is deleted.

**A target that sends heartbeats but makes no progress** kept its move. A fixed timeout would abandon every large shard's move, so the group's leader measures progress instead (`StallDetector`).
A learner progresses while its applied index rises or it acknowledges snapshot chunks; a wait at the sender suspends the timeout. (At first the sender's reads counted, which was [H981](H981-reads-of-the-sender-count-as-progress.md).) A remaining voter stalls while it misses every comparison.
After the rebuild delay, and at least 30 s, the leader reports the node in a new message, which 0.8.0 ignores, and the planner replaces it.

In the first version, the rebuild ended, and balancing at once moved the shard back to the stalled node, every 35 s. Balancing now avoids that node for 10 minutes. Repairs do not, since it may be their only target.

The tests in `BlockedMoveTest` are `choosesAnotherTargetIfLearnerDoesNotCatchUp`, an expected failure before, `replacesRemainingVoterThatAnswersNoComparison` and `keepsTheTargetOfASlowSnapshot`. The mutation is `membership-planner-stalled-target`.
Without another node to choose, the move still waits. So does one whose learner advances, but more slowly than the writes.
By reading, only one loop reports a node's disk, and only while one of its own operations waits.

**Slow moves under load.** With the second pass of [L25](L25-move-spreads-wrong-row.md), seeds 648, 1460 and 6408 at `7a693cb1` did not finish their moves within two minutes; they were the only failures among the first 11,000.
Each has slices of 1 KiB, a window of 4,000 bytes and a disk latency of 15 ms, so one pass of a busy shard took over 10 s. A move first finished the periodic pass in progress, and then ran its own.
It now abandons a pass that has found no difference (`MoveHealthTest#doesNotFinishAnInterruptedCleanPassBeforeThePassOfThePromotion`, which failed before). With that change alone, one of the three seeds still failed.

A trace of that seed, 6408, showed two more causes:

| Cause | Fix | Test and patch |
|---|---|---|
| A round waits for a commit and a load, 42 ms in that seed, and covered one slice. So a pass ran at 2% of its rate, and took 7 to 10 s | A round of a move covers what its rate allows in 30 ms, up to 16 slices. The passes took 0.5 to 0.7 s | `MoveHealthTest#comparesSeveralSlicesInEachRoundOfAMove`, which failed before |
| The balancer moved the leadership right after a snapshot of 22 s. Only its sender keeps the later entries, so the new leader repeated the whole snapshot | The balancer waits until the receiver has caught up, or the hold on those entries has expired | `BlockedMoveTest#keepsLeadershipUntilTheSnapshotReceiverHasCaughtUp`, `membership-balancer-snapshot-receiver` |

A round of several slices can only confirm agreement. After a mismatch or a timeout, the pass continues slice by slice, because agreement on one slice ends a suspicion
(`MoveHealthTest#findsWrongRowInRoundOfSeveralSlices`). At the default rates a round still covers one slice of 512 KiB, so the first fix matters only from about 34 MiB/s per loop.

The costs are a new field in version 6 of the protocol between nodes, and a delay of balancing by up to twice a snapshot's duration.
With both fixes, the three seeds pass, and so do seeds 1 to 3,000.

**Expected failure.** In `BlockedMoveTest#endsRebuildWhoseLearnerIsSlowerThanTheWrites`, the learner applies about 8 of 19 entries a second, although two other nodes could take the shard. The move ends if the writes stop. A move that has no other node to choose has no test, since nothing could end it.
