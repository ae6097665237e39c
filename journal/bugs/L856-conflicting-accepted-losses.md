# L856: of two accepted losses that list each other's nodes, one was discarded

**Found by** the author of the [recovery protocol](../recovery-protocol.md), a model, who made it a row of the fault model. **Fixed** from cluster version 2 on.

**Symptom.** A is recovered with B and C listed as lost, and B with A and C. Both serve. When they meet, each group keeps the recovery with the later wall-clock time.
With a wrong clock that is the earlier one, and the commits that followed the last command are discarded.

**Cause.** No process can order the two recoveries, but both can see that neither knew of the other. Nothing recorded that.

**Fix.** The map has a *loss history*, the versions at which it has recorded losses. Two histories conflict if neither contains the other's last version. `LossHistoryGuard` then drops the other side's messages:

| Message | Rule |
|---|---|
| Membership | It carries the sender's history |
| Raft | A term with a loss that the map lacks counts only once its sender has answered with a history that fits |
| Transactions | They were dropped already, for their loss version |

Both sides also refuse service until 10 s after their last contact, and the refusal names the other node. The operator stops and wipes one side, and the other resumes with all its commits.

| Option | Verdict |
|---|---|
| A chain of losses in each Raft membership | Rejected. After moves the two sides share no replica of a group, and meet only through the map |
| Only the side with the lower term stops | Rejected. The clock would still choose which clients get wrong answers |
| A node exits at a conflict | Rejected. The first to notice would exit, and so the other side would win by chance |
| The refusal lasts until a restart | Rejected. It spreads between nodes, so only a stop of the whole side would end it |

**Tests.** `SeparateRecoveryTest#conflictingRecoveriesKeepTheirCommitsUntilOneSideStops` keeps either side, with and without a wrong clock. It fails with each of the mutants `loss-conflicting-*`.
`#laterLossThatKnowsOfTheEarlierOneReplacesIt` shows that an ordinary second loss still merges.

**Cost.** If the nodes of an earlier, separate recovery are started by mistake, the cluster refuses service until they are stopped. With right clocks it used to rebuild them.
After a loss, the first Raft message of a later one from each node is dropped and repeated. A cluster without a loss pays one comparison per Raft message. The history and its record kind need cluster version 2.

**Limits.** A recovery whose loss no map has recorded has never served, and is in no history. Its term can still win, which is [L307](../../docs/known-issues.md).
By reading, a node that missed both recoveries can pass the higher term on to the other side. That side's group then waits for another accepted loss.

**Open at cluster version 1.** Until an upgrade from 0.8.0 is finalized, no map has a history. The expected failure is `SeparateRecoveryTest#conflictingRecoveriesKeepTheirCommitsBeforeTheUpgradeIsFinalized`, whose assertion holds at version 2.
