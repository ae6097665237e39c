# L17: A move deleted the last copies of lost values

**Found by** reading, as a known limit, and then on real processes by an independent tester of repair, a model, in 0.4.0.

**Symptom.** Two replicas had given up 600 values with `--accept-data-loss`. The third held 599 of them on a slow disk, and was being
decommissioned. Over 370 ended as `VALUE_LOST`.

**Cause.** Only a snapshot waited for the salvage. A move did not, and the salvage stopped asking a node once it left the Raft membership.

**Fix.** A node deletes its replica when the cluster map drops it, which follows the leader's report that the move has ended.
`MoveExecutor` now sends that report only if `ValueSalvager.mayReplaceRows` holds for each node that the move removes: no value is lost,
or a whole pass with that node has ended, and the recovered values are flushed. The salvage asks all nodes that the map lists. The
change of voters does not wait, so the group regains its replica count regardless.

The flush moved from the snapshot's verification into `mayReplaceRows`, since a target that has applied nothing asks for no verification.

**Test.** `LastCopyTest#endsAMoveOnlyAfterTheRemovedReplicaHasBeenAskedForLostValues`; the patch is `repair-salvage-before-move`.

**Cost.** While a shard has lost values and a removed node is down, its move stays unfinished and occupies one of `max-moves`. Overwriting
or deleting the lost keys ends that.
