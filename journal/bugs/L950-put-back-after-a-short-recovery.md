# L950: a directory is put back after its replacement was killed just after its recovery

**Fixed** in 0.9.0. It was the rest of [L24](L24-undetectable-rollbacks.md). **Found by** that bug's fixer, a model, in the [earlier notes](../log-identity.md#when-the-counter-adopts-a-log).

**Symptom.** A node starts with an empty or old directory, or an old log. Its first replica is admitted and acknowledges commits, and the node is killed before its next increment.
The previous directory or log is then put back, and counts as current. A group tolerates that alone. A loss also needs a second lost disk, while the third replica lags, and none was shown on real processes.

**Cause.** The replacement took over the outside counter only at the increment after its first recovery. But a leader counts a replica's acknowledgments before the replica learns of its admission.

**Fix.** Once a lost replica has voted or knows a leader, `ReplicaDriver` withholds its messages and log writes until one increment has ended, or for at most 1 s.
That increment treats the replica as recovered: it adopts the log, takes over the outside counter, and ends the group's [dormancy](H65-one-counter-for-all-groups.md). The replica keeps its marks.

**Why it is safe.** Every vote and acknowledgment leaves through `RaftReplica.flush`, so the synced counters precede the first one. To the group, the wait is a slow follower.
The trigger is the one that already ended a dormancy, so a replica whose group elects no leader records nothing. No file or message changes, so a return to 0.8.0 reads the same formats.

| Option | Verdict |
|---|---|
| Write a log end from the replacement's first frame on | Rejected by reading. Each start with an unmounted volume would make the real directory an old copy, as in H65 |
| An unsynced outside record for each group | Rejected by reading. It needs a new format and a rule for its expiry, and a power cut loses it |
| Wait only at the entry that admits the process | Rejected by reading. The leader counts earlier acknowledgments as soon as it appends that entry |
| Delay the log's frame | Rejected by reading. The loop's other groups would wait too |
| Wait for an increment, with a timeout | Chosen. H65 had rejected this wait without a timeout |

**Tests.** `RolledBackLogTest#recognizesALogWhoseReplacementHasRecoveredJustBeforeAKill` was the expected failure. It deleted the replica's mark, which a real replica does only after its first acknowledgments. It now reports the participation and keeps the mark.
`RollbackDetectorTest#writesTheWitnessBeforeAParticipationCompletes` checks the order, `DormantReplicaTest` the wait, and `FoundingTest#oldLogRecoversAfterTheTimeoutOfAStalledIncrement` the timeout on a real process.
The simulation waits only where a test asks for it. Patched to wait for up to 1 s everywhere, it passed 250 seeds and the scripted tests of recoveries.

Each row ran once on real processes, on a shared machine:

| History | Result |
|---|---|
| A wiped node of three is killed at its first recovery, and its previous directory returns | That counted as current in 5 of 5 starts before the fix, and in 0 of 5 after it |
| An only node accepts a loss on an old copy, commits and is killed, and its previous directory or log returns | It refused service in 4 of 4 runs even before the fix |
| Two nodes of three, or of five, start once with empty directories (H65) | 24 of 24 keys are readable after the mount |
| The same among three nodes, whose third is paused during those starts | The same |
| One of two voters starts once with an empty directory, while the demoted third is down | It serves after the mount |
| A wiped node with 11 replicas recovers under load | In 1.3 s. The slowest commit took 85 ms |
| The same, and its outside counter stalls | In 1.8 s, after 11 timeouts. The slowest commit took 35 ms |

**Cost.** A lost replica waits once for an increment, which the groups of a node share. So does an election or a recovery that needs its vote.
The previous directory is an old copy from the replacement's first contact with a leader on, instead of its first recovery. If a second replica of that group is lost before either directory has caught up, the group now waits for `--accept-data-loss`.

**Limit.** If the increment fails or takes over 1 s, the node warns, and the replica continues without it.
