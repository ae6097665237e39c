# P407: an accepted loss restored a withdrawn retention period

**Found by** an independent tester, a model, on real processes. It also suspected the fence, by reading. **Fixed,** except for a fence that only lost nodes had.

**Symptom.** A node was down during `retention --off`, and the cluster was recovered from that node. A commit from after the recovery got `EXPIRED` 80 s later.

**Cause.** The retention period and the fence epoch exist only in each shard's log, and the recovery kept those of the survivor.

**Fix.** Before a leader adopts a loss, it proposes two existing commands, so this also works at cluster version 1:

- **It ends the retention on its shard.** No survivor need know of the last change, and keeping outcomes is the only setting that is always safe. From version 2 on, the command has the leader's floor as its timestamp, so a late copy of an earlier setting is refused. `cluster recover` says that the period must be set again.
- **It raises the fence epoch** to the highest that any replica reported to `cluster recover`. That travels in `DataLoss`, like the outcome horizon. It restores a lost `unfence` too.

Copying the period from other shards was rejected: in the tester's case, every shard had lost the change.

**Cost.** After an accepted loss, outcomes accumulate on those shards until the operator sets the period again.

**What cannot be fixed.** A survivor that missed `standby fence` on all shards has the same disk as in a history without that command. Fencing after every loss would stop each recovered cluster, with or without a standby. So the operator must repeat the fence in that case. Once a standby has been promoted, the archive tells the two histories apart, and the continuous backup fences the cluster again ([W470](W470-two-primaries.md)).

**Tests.** `DataLossTest#restoresNoWithdrawnRetentionPeriod` and `#adoptsTheFenceOfTheCluster` in the module `transaction`, with the mutants `loss-retention` and `loss-fence`.

`DataLossTest#keepsAFenceThatOnlyLostReplicasHad` is the expected failure for the fence that only lost nodes had.
