# One recovery protocol

**Problem.** An accepted data loss ran inside ordinary elections, on timeouts and on reports in each voter's memory. Every fix of L45 left a variant,
and an outvoted replica compared indexes of two different logs (H88).

**Decision.** A recovery is one plan and one election in a new generation; [replication.md](../docs/replication.md#recovery) has the rules.
Only the chosen options were built.

| Option | Verdict |
|---|---|
| The command collects, freezes and installs by separate requests | Rejected. The Java client's `trustDisk` is one request to one node, and a dead command would block the group |
| A durable freeze with plan numbers | Not needed. A vote in the new term is the freeze, if a replica without an entry of that generation cannot campaign |
| A counter and a random number as the generation | Rejected. A survivor that missed a recovery would draw the same counter, and a returning node could outrank it. The wall clock orders them |
| Make the participants the only voters | Only if they are no majority. Otherwise an interrupted plan and one wiped disk could elect among five voters without the commits |
| Rebuild only on a conflict at or below the commit index | Wrong. After a restart the store also holds writes beyond its checkpoint, so the log's end at the start is the bound |

**Evidence.** `ModelCheckTest` stops, starts, restarts, partitions or wipes each node at each kind of message of a recovery: 716, 1,347, 510 and 450 states
from four stalled groups. Five steps with damage, compaction and concurrent accepted losses give 4,765 states. None violates a property.

**What the seeded simulation found.**

| Seed | Finding | Change |
|---|---|---|
| 1975 | After interrupted recoveries, the source was damaged, and nobody could exclude a commit of its generation. A wider flag in the hard state did not help | The damaged replica reports its uncommitted memberships |
| 1639 | A promoted learner took itself for lost, because its log did not list it | That check skips a suspended replica with a log |
| 1478 | Of two voters, the one with the newer log could not lead, and could not be named | A plan may name a replica that it does not count |
| 1700 | A recovery from an empty log discarded a commit of an unlisted node. The suspected cause is a snapshot install that finished after that node's report | No plan is made during an install |

**Not built.** A diverged replica is rebuilt without an export of its rows and log. A replica that answers but is not named does not vote,
so entries that it receives from a listed node after its report can be discarded.
