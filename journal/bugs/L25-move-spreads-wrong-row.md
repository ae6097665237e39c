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

**Still open.** With a wrong row on one replica and a second replica wiped or dead before a pass, the rebuild copies the leader. If that is the wrong one,
the intact replica is outvoted. That is two faults in one shard. The first option above would turn that loss into a refusal, and is left to try.
`MoveHealthTest#keepsLastCorrectRowWhileAnotherReplicaIsRebuilt` shows it.

**Test.** `MoveHealthTest#doesNotSpreadWrongRowOfTheLeader`; patch `membership-promotion-check`.

**Cost.** Each move takes one more pass over its shard, at the higher of the scrub rate and the move rate. That time was not measured on large shards.
