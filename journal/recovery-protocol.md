# One recovery protocol

**Problem.** An accepted data loss ran inside ordinary elections, on timeouts and on reports in each voter's memory. Every fix of L45 left a variant,
and an outvoted replica compared indexes of two different logs (H88).

**Decision.** A recovery is one plan and one election in a new generation; [replication.md](../docs/replication.md#recovery) has the rules.
Only the chosen options were built.

| Option | Verdict |
|---|---|
| The command collects, freezes and installs by separate requests | Rejected. The Java client's `trustDisk` is one request to one node, and a dead command would block the group |
| A durable freeze with plan numbers | Not needed. A vote in the new term is the freeze, if a replica without an entry of that generation cannot campaign |
| A counter and a random number as the generation | Rejected. A survivor that missed a recovery would draw the same counter, and a returning node could outrank it. The wall clock orders accepted losses |
| Make the participants the only voters | Only if they are no majority. Otherwise an interrupted plan and one wiped disk could elect among five voters without the commits |
| Rebuild only on a conflict at or below the commit index | Wrong. After a restart the store also holds writes beyond its checkpoint, so the log's end at the start is the bound |

**Evidence for the first version.** `ModelCheckTest` stops, starts, restarts, partitions or wipes each node at each kind of message of a recovery: 716, 1,347, 510 and 450 states
from four stalled groups. Five steps with damage, compaction and concurrent accepted losses give 4,765 states. None violates a property.

**What the seeded simulation found.**

| Seed | Finding | Change |
|---|---|---|
| 1975 | After interrupted recoveries, the source was damaged, and nobody could exclude a commit of its generation. A wider flag in the hard state did not help | The damaged replica reports its uncommitted memberships |
| 1639 | A promoted learner took itself for lost, because its log did not list it | That check skips a suspended replica with a log |
| 1478 | Of two voters, the one with the newer log could not lead, and could not be named | A plan may name a replica that it does not count |
| 1700 | A recovery from an empty log discarded a commit of an unlisted node. The suspected cause is a snapshot install that finished after that node's report | No plan is made during an install |

## The second pass

The first version passed its own tests and still lost commits. Its author's list of suspicions and an independent tester, a model, gave these cases.
Each has a test in `GenerationTest` or `RecoveryHistoryTest` unless another is named, and each rule has a mutant that starts with `recovery-` or `loss-`.

| Loss | Rule | Rejected |
|---|---|---|
| A replica answered, was not named, and then received a commit of a listed leader. It could also finish an install after its vote, the other half of seed 1700 | Every process whose report the plan uses must vote, and none does during an install | Naming every reporter. The first entry would then wait for the rebuild of each |
| `trust-disks` on two listed nodes drew a later generation from the clock, and replaced the recovered history without a report | Only an accepted loss uses the clock. Any other recovery counts up in 4 lower bits, which the election count gave up | Refusing it: those nodes cannot know of the recovery |
| The sole voter of a recovery was wiped after the listed nodes had learned its term. They resumed their old log unaided | A lost replica may have held a generation with a loss alone | None. `ModelCheckTest` had *demanded* that leader, as a liveness property |
| A paused process that had been replaced still reported its disk as current | An admission counts only while the source's log names that process | Clearing a flag in that process, which may never hear of its successor |
| A log was cut below rows that its store had applied. No entry conflicts then, so the rows stayed, and differed between replicas | After a possible loss, such a store is rebuilt. If it is the source's, all others are | Rebuilding every replica after every loss, which delays each recovery by a copy of the shard |
| Two disjoint recoveries of the oracle both skipped 1,000,000 map versions, and so had different maps of one version (`MapLossTest`) | The version grows with the loss term | None |
| `recover` ignored the timeout of its wait for service, and counted a leader of a replaced generation (`RecoveryCommandsTest`) | A group serves only in the newest generation that any node reports. Otherwise the command fails | None |
| A rerun, or a second plan of one run, reported no loss | The result names the last loss in the group's membership, with its time | A flag in the command, which a rerun lacks |
| `TrustDisk` with `accept_data_loss` skipped the command's checks for the oracle (`AdminServiceTest`) | It is refused | None |

[Transactions after a data loss](transactions-after-data-loss.md) has the half-applied transactions that the same pass found.

The changed terms also changed the seeded runs. Seed 934 then stalled: an empty learner that a recovery had named took itself for lost, because its log did not list it.
A process that a recovery names by its own nonce now skips that check. My first check for a store ahead of its log passed every simulation, and halted real nodes:
it checksummed a buffer of a kind that only the real transport delivers. `LostMajorityTest` found it.

## What no process can tell

| Limit | History 1, in which the nodes must serve | History 2 |
|---|---|---|
| Listed nodes serve | Of three nodes, C is down. A and B commit | C is cut off, and recovered with A and B listed. A and B have the same disks and messages |
| The order of two disjoint losses | A is recovered at noon, and B an hour later. Both clocks are right | B is recovered first, with a clock that is an hour ahead, and then A, with one that is an hour behind. The disks are the same |

For the second, a refusal to merge was the alternative. It needs the whole chain of losses in each membership, and leaves two clusters with one ID running. Each command
has declared the other side lost, so one side is discarded, after its export. [L856](bugs/L856-conflicting-accepted-losses.md) has since built that refusal.

## The export

A replica that has missed a loss writes its log and rows to a file before a snapshot or a move erases it. The design named only the snapshot. But beyond three nodes,
a listed node's shards have usually moved by the time that it returns.

| Question | Choice | Why |
|---|---|---|
| Format | JSON lines, one for each write | Raw chunks and entries would need a reader command, and that reader would tie the file to a release |
| Which writes | All | The replica does not know the timestamp at which the histories part. A store that is ahead of its log has no such index either |
| No space, or damage | Keep a `.partial` file, and rebuild | The operator has accepted this loss. A replica that waits for space is H88 again |
| Lifetime | 14 days, or until the disk is low | Deleted data must leave every file within 30 days, and an export must not make its node refuse writes |

It first omitted the intents in a checkpoint and the entries that a follower had not applied. [L541](bugs/L541-incomplete-export.md) added both, and ended the deletion on a low disk.
A crash during the export that precedes a deletion did not repeat it at first; see [H101](bugs/H101-restart-skips-export.md).
