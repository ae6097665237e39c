# H85: moves that did not fit stopped the writes of all shards

**Found by** an independent tester of the operator's tools, a model.

| How it showed, on volumes of 1,000 MiB | Before | After, one run each |
|---|---|---|
| One of six nodes in three zones died, with the disks 55% full | Its zone's other node got all 12 replicas. 26 to 30 of 30 commits got `DISK_FULL` | The last replicas went to other zones. Every probe committed |
| One of four nodes died for two minutes, with the disks 81 to 89% full | Learners exhausted all disks, also after the node's return | No shard moved, and `status` said why. Every probe committed |

**Cause.** The planner knew no shard's size and no node's available space, and could not withdraw a move.

**Fix.** Heartbeats carry the available space, the reserve, and the size of the node's table files and live blobs per shard. `SpaceTracker` takes the median as the size of every shard.
The metadata group is exempt, and a node without a report has no limit.

| Rule | Test in `MoveSpaceTest` | Patch |
|---|---|---|
| A shard's target must keep 1.5 reserves | `defersRebuildUntilOneNodeHasSpace` | `membership-space-estimate` |
| A transfer is withdrawn below 1.25 reserves | `withdrawsMoveWhoseTargetApproachesItsReserve` | `membership-space-withdrawal` |
| After 10 minutes a repair ignores the estimate, with one trial move per node at a time | `startsDeferredRebuildAfterTheTrialDelay` | `membership-space-trial` |

All three failed without the reports. `MovePlannerTest` covers the choice of targets, and `DeferredMoveStatusTest` the message.

**Cost.** A new field in version 6 of the protocol between nodes. A node with between 1 and 1.5 reserves gets no shard any more. A shard that is much smaller than the average,
or that fits only after garbage collection, can wait 10 minutes. A shard that fits nowhere is partly copied every 10 minutes.

The longer heartbeats exposed [P28](P28-seed-dependent-load-tests.md).

**Three later finds,** which [the disk budget](../disk-budget.md) fixed. Each had an expected failure in `MoveSpaceTest`, in this order: `withdrawsMoveBeforeSmallDiskReachesItsReserve`, `doesNotRestartMoveOfUnderestimatedShardRepeatedly`
and `withdrawsMoveWithTwoTargetsThatApproachTheirReserves`. The first two model the copy's size as a constant rate of growth.

- On a small disk a withdrawal comes too late. In the second scenario, with a build whose trial delay was 15 s, the trial moves took three disks up to 40 MiB below their reserve of 100 MiB.
  In each of two rounds, one probe's adds got `DISK_FULL`, and the next, 15 s later, committed. The margin is 25 MiB there, and 512 MiB on a disk of 20 GiB.
- A shard that is much larger than the average can be started and withdrawn repeatedly. That is a regression if it fits with 1 to 1.25 reserves left: a tester of the fix, a model, saw such a rebuild
  restart every 13 s, with 29 of 464 commits refused, in 1 of 4 runs (0 of 3 before). The fix stays, because the old bug stopped all writes. To try: withdraw no learner that has caught up, and wait after a withdrawal.
- By reading, a move that adds a voter, or replaces two, is not withdrawn.
