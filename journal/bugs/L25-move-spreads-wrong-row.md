# L25: a move copied one replica's wrong row, and the comparison then erased the last correct copy

**Found by** an independent tester of the operator's tools, a model.

**How it showed.** The leader had one wrong row with a valid checksum, which no pass had reached. Another node was decommissioned. The learner
got the leader's snapshot, the move deleted one intact replica, and the next pass outvoted and erased the other.

**Cause.** A comparison counts each voter as an independent witness, but a new voter is a copy of one.

**Options**, compared by reasoning:

| Option | Verdict |
|---|---|
| Mark a copied replica durably, and ignore its vote until a pass has ended | It erases no correct copy, but a fresh copy of a correct leader beside one wrong replica then stops the shard, although two replicas are intact |
| Compare before the removal, with four voters | Two against two is no majority, so the shard stops |
| Compare before the learner is added | A row can go wrong between that pass and the snapshot |
| Compare the voters after the learner has caught up, before its promotion | Chosen. The learner has no vote, and nothing durable is needed |

**Fix.** `MoveExecutor` promotes a learner only after a whole pass of the voters (`PromotionCheck`). If a voter differs, the learner gets a new snapshot too.
The pass is skipped if a voter is demoted, has been down for the rebuild delay or sends no digest for 30 s, so that a failed replica cannot block its own replacement.

The first attempt took a voter for down if it had sent no report. Right after a restart no report has arrived yet, so the test still failed. A voter that Raft finds caught up now counts too.

An independent tester of the fix, a model, broke the second attempt in two ways. It skipped the pass after 1.2 s of silence or three missed slices, so a pause of 3 s
still lost the row. And at a lowered scrub rate, ascending writes outran the pass, while its group starved the loop's other checks. Checks now take turns, at the move rate if that is higher.

**Two more variants**, which independent testers, models, showed afterward. A voter rebooted for 30 s during the pass: its demotion skipped the check, and the
removal asked for none. And a wiped replica was rebuilt from the wrong leader without any move. Both times the copy and its source outvoted the intact replica.

So the first option was built too. `CopyVerification` durably marks each replica that installs a snapshot, and a majority counts only the other replicas. Copies that match
none of those count once. A pass in which all voters agree, with none demoted, ends the mark, and is due after 5 s. A move removes a healthy voter
only after a pass if a voter is still marked, so the reboot ends with the right row and no operator.

After the wipe, the two original replicas differ. No process can tell a wrong leader from a wrong follower, so the shard refuses requests and erases nothing.
The expected-failure test demanded the right value; it now demands the refusal, and the right value on every replica once the intact node is trusted.
An operator's trust now lasts until a pass repairs nothing, because the repaired copies cannot outvote a replica that has missed its verdict.

**A fourth variant.** The intact replica was down for over 2 minutes before a pass of all three, and the leader's snapshot replaced it. While a voter is marked, `LogCompactor` now
keeps the entries of an absent replica for 12 hours, so that it catches up from the log (`keepsLogForLastCorrectReplicaWhileCopyIsUnverified`, patch `scrub-copy-keeps-log`).
A longer time would break the bound on deleted data in the log. The cost is a log of up to its size limit during such an outage.

**A fifth variant**, which an independent tester of the disks, a model, showed on real processes. Two learners were down while the promotion pass outvoted their source, so they missed that verdict.
The voters' next pass removed their marks, although a learner sends no digest. They were promoted, and outvoted the last correct copy. A learner now keeps its mark, and the removal waits for
a pass that begins after the last promotion (`repairsLearnerThatMissedTheVerdictOnItsSourceBeforeTheRemoval`, patches `scrub-copy-learner-unverified` and `membership-removal-compares-learner`).
The cost is a second pass for each move that removes a healthy voter.

**A sixth variant,** from the independent tester of that fix, a model. An old voter that lagged for a moment was removed without the second pass. With three learners, all correct replicas were deleted in 2 of 2 runs.
Every removal now waits for the pass, unless a voter is dead or the pass makes no progress for 30 s (`keepsSurplusVoterThatLagsBrieflyUntilThePromotedLearnerIsCompared`, which failed before).
The cost is that a group keeps a fourth, silent voter until its demotion, and tolerates no other failure for those 25 s.

**A seventh variant,** suspected by an independent tester, a model, by reading, and reproduced in the simulation. One voter ran, but sent no digest for 30 s. That timeout ended the first pass and
also skipped the second, for every removal of the move. With two learners, both correct replicas were deleted, and reads returned the wrong row. A reset of the timeout alone would only have delayed that by 30 s.
A timeout now permits only the removal of a voter that has itself missed every round for 30 s, and any complete round resumes the pass
(`keepsLastCorrectVoterAfterAnotherSurplusVoterHasTimedOut` and `keepsHealthyVoterWhileRemainingVoterSendsNoDigest`, which both failed before; patch `membership-removal-timeout`).
The cost is that a move does not end while a remaining voter runs but sends no digest.

**An eighth variant,** which the author of that fix, a model, found by reading, was reproduced in the simulation. Both old voters ran, but sent no digest for 30 s. Both were removed, and reads returned the wrong row.
A timeout now removes neither of the last two verified voters, so a later pass finds the mismatch, and the shard refuses requests
(`keepsLastCorrectVoterWhileAllSurplusVotersSendNoDigest`, which failed before; patch `membership-removal-verified-voters`).
The cost is that such a move waits until that voter answers or its node is stopped.

**A ninth variant: old voters that are down.** A demoted old voter is still removed without a comparison, since a move off dead nodes must end.
`finishesOnceTheSurplusVotersWithoutDigestsAreKilled` asserts that it ends, and has the wrong read as an expected failure.
All running replicas are then copies of one, so nothing in them tells a wrong source from a right one. A rule that refuses the first case also stops every such move off dead nodes.
Keeping the removed replica's files would not help either: it returns at an older log index, as in the next variant.

**A tenth variant.** After 12 hours, or once the log exceeds its size limit, the snapshot still replaces that replica. `MoveHealthTest#keepsLastCorrectRowOfReplicaThatNeedsSnapshot` was the expected failure.
Digests at different log indexes cannot be compared. Rejected by reasoning: refusing the snapshot leaves every such shard with two replicas for good, although a wrong row is rare.

No fix can return the right row by itself. The returning replica and the copy's source are the only two witnesses, and the history in which the first is wrong leaves the same bytes as that in which the second is.
What remains possible, and was not tried, is detection: compare the old rows with the snapshot one by one before the erasure, and refuse on a mismatch. It is incomplete, since a row with a changed key or timestamp
looks like the result of later commits. And the refusal would have no remedy, since trusting the old replica loses every later commit, and no command chooses single rows.

**Tests.** In `MoveHealthTest`: `doesNotSpreadWrongRowOfTheLeader`, `doesNotSpreadWrongRowWhileRemainingVoterReboots`, `keepsLastCorrectRowWhileAnotherReplicaIsRebuilt`
and `verifiesNoCopyWhileAnotherVoterIsDemoted`. The patches are `membership-promotion-*`, `membership-removal-check` and `scrub-copy-*`.

**Cost.** Each move and each snapshot takes one more pass over its shard. That time was not measured on large shards. Until that pass ends, one wrong row
on an original replica stops the shard, where it was repaired before. The messages between nodes changed, in version 6.

**Closed for altered rows in 0.8.0** by [row checksums](../row-checksums.md). The export finds the row, so no copy of it exists and no comparison is needed. In `MoveHealthTest`, the ninth and tenth variants are now
`spreadsNoAlteredRowIfTheSurplusVotersAreKilledBeforeAComparison` and `keepsLastCorrectRowOfReplicaThatNeedsSnapshot`, and pass.
For a removed or revived row both remain, as [a stated limit](../../docs/guarantees.md#missing-and-revived-rows) and all rules above stay.

[The fault model's rows](../fault-model-rows.md#missing-and-revived-rows) have the two histories that defeat a comparison of the old rows with the snapshot.

**Still open for missing and revived rows, after an attempt in code.** With [a running sum of row hashes](../row-sums.md) (`81b2b428`), the source of a snapshot found its own damage, and 1,000 seeds passed.
It was reverted for its cost: 0.7 to 0.8 store reads per save and replica, and about 55 µs of CPU time per save. Without those reads, healthy replicas reported damage.

The expected failures are `spreadsNoRemovedRowIfTheSurplusVotersAreKilledBeforeAComparison` and `spreadsNoRemovedRowToLastCorrectReplicaOnceThatNeedsSnapshot` in `MoveHealthTest`.
They demand the committed value, and get it with that commit. They replace two tests of the same histories that asserted the loss.
