# L24: commits are lost when no running process knows of them

[L858](L858-copies-on-new-machines.md) and [L859](L859-founder-copy-of-an-early-release.md) have since closed two of the variants below.

**Found by** earlier reviews as limits (journal/assumptions.md), and shown on real processes by an independent tester of suspected losses, a model,
who argued that three variants have no fix. Those arguments hold, but only for copies that nothing contradicts. **Fixed where any process has evidence. The rest is outside the [fault model](../../docs/guarantees.md#fault-model).**

Each history needs more lost disks than a group tolerates, or a copy after `trust-disk`. In each, a majority holds a commit, and then no reachable disk does.

## Fixed variants

| Variant | Evidence that was ignored | Fix | Test, which failed before |
|---|---|---|---|
| Old copies, or one beside an empty disk, where the lagging replica saw that node restart after the copy. That is the usual result of stop, copy, start | A process is admitted only once it holds the entry that retires its predecessor, and the copy lacks it | `VoterTracker.lacksRetirement` makes the copy lost, so two block the group | `RolledBackDiskTest#countsCopiesFromBeforeAKnownAdmissionAsLost` |
| An empty disk and an old clone that has taken over the address of a process that still runs | That process receives nothing, but keeps campaigning with its newer log | Voters refuse for the newest log that has campaigned lately, and an election with a lost voter waits 0.8 s for one | `RolledBackDiskTest#electsNoOldCloneWhileTheFirstProcessCampaigns` |
| Outdated voters whose membership does not list the replicas that run with the commits, as among five voters after a move | Those replicas campaign, and announce a newer map | A restarted replica wins no all-voter election in its first 0.8 s, and refuses as above | `RolledBackDiskTest#keepsCommitsOfRunningVotersThatTheCopiesDoNotKnow` |
| A single founder's whole machine, or a copy from before 0.3.0, while a peer runs | The peer keeps connecting | The handshake has the caller's address. A sole voter listens for 1.2 s, and adopts a caller's newer map | `FounderCopyTest#rolledBackMachineAdoptsTheMapOfANodeThatConnects`, which fails without the rule (`founding-callers.patch`) |

The last two are races without the fix. In one run on real processes, the peers' map reached a rolled-back founder of 0.4.0 before it had answered a read.

[L21](L21-outdated-voters-elect.md) covers a current replica that runs, and a copy behind the other voter's checkpoint.

The first rule at first also condemned a damaged replica that voted for an older log; the simulation found that
(`RolledBackDiskTest#countsNoDiskAsOldBesideAnOutdatedCandidate`). It still condemns a voter that an all-voter election named and a trusted majority then left behind.
That voter catches up as usual, but a real loss meanwhile blocks the group.

The variants `TWO_OLD_COPIES` and `TWIN_BESIDE_EMPTY_DISK` of Raft's simulation, both beyond the tolerated loss, accept that refusal as an outcome since this fix.

**Cost.** Two recognized copies block a group of three until `--accept-data-loss`, even if the third replica is current, which it cannot know. An all-voter election
with a lost voter, or after a power cut, takes up to 0.8 s longer. Every restart of a one-node cluster takes up to 1.2 s longer.

## The fixes that a second reader left

| Proposal | Result |
|---|---|
| A record outside the data directory | Built, as `RollbackDetector`. It records a counter in place of each group's durable index, which also covers votes. The counter is written inside first, so only a rollback leaves the directory behind. Its replicas then start as lost |
| Inode numbers and birth times | Not built. They show a copy, not its age: a move to a larger disk would need `--accept-data-loss`, and a block-level snapshot keeps both |
| A voter behind the other's commits is lost | Not built. It ends the promise of the fifth row below. For that promise, a recognized copy also stops being lost when the other one of two voters campaigns without having restarted |

**Tests.** `FoundingTest#oldCopyOfAnOnlyNodeServesOnlyOnceDataLossIsAccepted`, `RollbackDetectorTest`, and `RolledBackDiskTest#countsReportedOldCopiesAsLost`.

**Cost.** Eight synced writes of 20 bytes a second on each node. A deliberate return of a whole cluster to copies of its directories needs `--accept-data-loss`.

## Gaps in the counter

A reviewer, a model, listed these from reading. The tests are in `RollbackDetectorTest` unless a class is named.

| Gap | Fix | Test |
|---|---|---|
| A restored `loop-N/` kept the current counter. On two of three real nodes, that lost 24 of 24 commits | Each loop's directory has a counter too, written first | `#recognizesAnOldLoopDirectoryWithoutAWitness` |
| A clone under another parent found no outside file. Beside a wiped disk and its paused source, that lost 24 of 24 commits | `counter.path` names the last outside file, which the clone reads | `#recognizesAnOldCopyUnderAnotherParent` |
| One `*.outdated` mark stopped the counter while other replicas committed, and a leftover mark stopped it for good | It stops only while every replica in the stored map is outdated | `#recognizesACopyThatWasTakenWhileAnotherReplicaWasOutdated`, `#countsDespiteTheMarkOfAReplicaThatHasMovedAway` |
| An outside file that could not be opened counted as absent, and was then overwritten | The start fails | `#refusesToStartUnlessAFailingWitnessIsAtAnEarlierLocation` |
| A stalled outside file blocked SIGTERM and the start without a message | Each wait ends after 10 s | `#startsAndStopsWhileTheWriteOfTheWitnessStalls`, `#refusesToStartIfTheReadOfTheWitnessStalls` |
| At a copy's second start, the hard state made it lost for any reason, so two voters waited for the demoted one | The mark decides | `RolledBackDiskTest#recoversAReportedOldCopyAfterASecondRestart` |
| An old copy took a replica that a move had added since for a new one | It also gets `map.unconfirmed` | `#recognizesAnOldCopyAndThenAcceptsTheOriginal` checks the mark |
| Only the first failed write was logged | The first of each series is | None |

[L35](L35-old-copy-of-move-target.md) and [L36](L36-directory-put-back-after-wipe.md) close the gaps of a directory without a counter, and [L38](L38-gaps-in-the-rollback-counter.md) three more.

**A sibling copy** that starts makes its untouched source lost. That stays: the source cannot tell a rehearsal from a move whose target has acknowledged commits.
It keeps its log, so nothing is lost. One such node of three recovers by itself, and two wait for `--accept-data-loss`.

**Cost.** Four more synced writes a second for each loop. Once one replica of an old copy has recovered, the directory that it replaced is an old copy too, for all its groups.

## A log that is older than its counters

`loop-N/log/` and `loop-N/store/` were restored alone, or a copy of the running node read the counters after its stop. **Fixed** at the third attempt.

**Two failed attempts.** Each increment read the position in the loop's `log.end`, and stored it in `loop-N/counter`. The first version took an intact `log.end` behind that position for
an old copy. The second also replayed the log without writing, and required it to be undamaged and to end earlier. Both ran against a real log on disk. Neither landed:

| History | Correct | First version | Second version |
|---|---|---|---|
| `log/` is restored alone | Old | Old | Old |
| `log.end` is four frames behind its intact segment, which costs nothing today | Current | **Old** | Current |
| An increment reads `log.end` before its sync, and the power fails. Emulated by putting back the previous file | Current | **Old** | **Old** |
| `log/` is deleted, and the next start ends before its first increment | Only that loop is lost | **Old** | **Old** |

**Fix.** The log publishes its end only after the sync of `log.end`, and each increment stores that in `loop-N/counter`. That corrects the third history. A start compares as the second version did,
but marks only the replicas of that loop. In the fourth history those are lost already, so no start has to clear the stored position. Clearing it would hide an old log that is restored after a refused start.

**Tests.** `RolledBackLogTest` (old, deleted, repaired and upgraded logs), `LogEndTest#reachesTheDurableEndAfterAPowerCutAtAnySync` and `#reportsNoDamagedLogAsAnOldCopy`, and
`FoundingTest#oldLogOfAnOnlyNodeDoesNotServeBesideCurrentCounters` on a real process. The patches are `rollback-old-log`, `rollback-old-log-scope` and `rollback-log-end-after-sync`.

On three real nodes, one of them lagging, restoring `log/` and `store/` on the other two lost 24 of 24 commits before the fix. With it, the cluster refused service. Ten kills of all nodes, under load or during their start, marked nothing. Each ran once.

**Cost.** Each counter file has 36 bytes instead of 20; no release has the shorter one. No sync is added.

**Left.** An old log whose `log.end` is also unreadable at its first start counts as damaged, not as old. Its replicas stop being lost if the read errors end before they recover (read, not run).

A deleted log that is put back after its replacement has committed is recognized by its [random ID](../log-identity.md).

## A copy from just before a kill

**Found by** an independent tester of the fault model, a model, by reading. **Fixed** in 0.9.0.

**Symptom.** C is down. A and B are copied, confirm a write, and are killed before their next increment. On three real processes, all nodes then served the old value, without a warning.
That happened with both copies, and with one beside an empty disk. Each ran once.

**Cause.** The outside counter advances only every 250 ms, so the copies matched it.

**Fix.** `LogEndWitness` writes each log's durable end to an outside file before each acknowledgment, without a sync ([design and cost](../outside-log-ends.md)). Both histories now end in a refusal, and the current directories still serve.

**Tests.** `RolledBackLogTest#recognizesADirectoryFromJustBeforeAKill` and the six after it, `LogEndWitnessTest`, `RolledBackDiskTest#keepsCommitsDespiteAReportedOldCopyBesideAnEmptyDisk`,
and on a real process `FoundingTest#logFromAfterTheLastIncrementDoesNotServe` and `#commitsWhileTheWriteOfTheLogEndStalls`.
The tests `RolledBackDiskTest#losesCommitsTo*` stay. Their copies are unrecognized by construction, as after the rollback of a whole machine.

**Left.** A copy from the last 250 ms before a power cut, and a copy while the outside file fails or stalls. [L950](L950-put-back-after-a-short-recovery.md) has since been fixed.

**Expected failure.** `CopyBeforePowerCutTest#recognizesTheCopyAfterAPowerCut`, with a real log and detector. It emulates the power cut by undoing the unsynced write of the log ends. Its control recognizes the same copy after a kill.

## Variants outside the fault model

These left the known issues in 0.8.0. Each needs a rollback beside a second fault, or of the only copy, and each has two histories below that no process can tell apart.
Their tests assert the stated limit, so a rule that closes one fails its test. Comparing the former README row with the fault model showed three omissions in the model's wording:
a clone beside a silent original, five voters after a move, and a founder's directory from 0.2.0. It now names them.

Apart from the fifth row and the memory image, each now also needs a copy that the counter does not expose. The node finds the same files in both columns:

| Must start as current | Cannot be told from | Test of the limit |
|---|---|---|
| The directory has moved to another machine, or has never had a writable outside file; a container has lost that file | An old copy starts there | `RollbackDetectorTest#acceptsAnOldCopyOnAnotherMachine` |
| The machine lost power at t | The outside file is restored from t too, or the machine lost power within 250 ms of a copy at t | The first test of the next table |

In each row, the running processes have the same disks, memory and messages in both histories. The manual requires service in the first, so any
deterministic rule also serves in the second. Time does not separate them: the first may include an idle period or an outage of any length.

| Must serve | Cannot be told from | Test of the limit |
|---|---|---|
| A, B and C lose power at t, and restart | A and B are copied at t, while they run. C stops at t. A and B commit, and all restart, A and B from the copies | `RolledBackDiskTest#losesCommitsToTwoCopiesOfRunningNodes` |
| The same, and A's disk is replaced | B is copied and C stops at t. A and B commit. A is wiped, and B restarts from the copy | `#losesCommitsToACopyBesideAnEmptyDisk` |
| The same again | As before, but the copy starts as a second process, while the first B is paused or cut off | `#losesCommitsToACloneOfASilentNodeBesideAnEmptyDisk` |
| C is demoted and down. A and B lose power at t, and restart | B is copied and A stops at t. C returns, is trusted, commits with B, and stops. A and the copy start | `#losesCommitsToACopyAfterATrust` |
| C is demoted and down. B stops at t, and later starts from any older copy, while A keeps running | A is cut off from t on. B and the trusted C commit, C stops, and B starts from that copy | `#losesCommitsToACopyAfterATrustBesideARunningVoter` |
| The three voters A, B and C lose power at t, and restart | C stops at t. The group grows to five voters, and commits. A and B start from copies from t, with C, while D and E are down | `#losesCommitsToTwoCopiesAmongFiveVotersAfterAMove` |
| B is paused at t while C is cut off. A dies, and B resumes | B's memory and disk are copied at t. A and B commit, both die, and the image resumes | `#losesCommitsToAResumedMemoryImage` |
| A one-node cluster restarts | It grew. Its whole machine is restored, and no peer reaches it | `FounderCopyTest#rolledBackMachineStartsAloneIfNoPeerReachesIt` |
| A one-node cluster of 0.2.0 is upgraded | It grew. A copy that 0.2.0 wrote starts at a location without the peers file, and no peer reaches it | `FounderCopyTest#copyOfRelease020StartsAloneAtALocationWithoutTheFile` |

A witness that separates all of them would need a synced write for each commit, and would be one more disk that is assumed not to roll back.

The fifth row could be refused by treating B as lost whenever it is behind A's commits. That would end the promise that a group survives a restart from an old copy
while a demoted voter is down. And every wait above is a timeout: a replica that stays silent for longer counts as down.
