# H15: membership changes that did not end

**Found by** independent testers of replication and of the operator's tools, both models.

| How it showed | Cause | Fix | Test in `MovePlannerTest` |
|---|---|---|---|
| A decommission during the first growth was accepted, and never finished | The check counted the current voters, but the running move added one, and a shard never shrinks | It counts the move's target, and refuses | `refusesDecommissionThatTheTargetOfRunningMoveCannotAfford` |
| With zones of 4, 1 and 1 nodes, one dead node made the metadata group move endlessly | The live nodes, in two zones, allowed five voters, and the nodes before the rebuild delay only three | The group grows only to the smaller count | `keepsMetadataGroupWhileTheOnlyNodeOfOneZoneIsSilent` |

The patches are `membership-decommission-target` and `membership-metadata-count`. The fixes cost nothing.

**Still open.** A move whose target has a blocked disk never gets another target, because the metadata leader knows only heartbeats
(`KnownOutagesTest#rebuildsOnAnotherNodeIfDiskOfTheTargetIsBlocked`). Two cases that are known only from reading were not tried: a single founder whose joiner died during
its first move, and a store that is older than its log in an all-voter election.
