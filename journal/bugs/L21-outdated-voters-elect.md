# L21: two outdated voters elected a leader beside a running, current replica

**Found by** earlier reviews as a limit, and shown on real processes by an independent tester of suspected losses, a model.

**Symptom.** A and B return with a membership in which they are the only voters and C is demoted: after a trust of C and a rollback of B, after
`--accept-data-loss`, or from two old copies. They elect a leader although C runs and holds later commits. The commits vanish, or C halts.

**Causes and fixes.**

| Cause | Fix |
|---|---|
| An all-voter election asked the non-voters, but did not wait for them, and a refusal was silence | A non-voter with a newer log sends `VoteRefusal`, even while it has a leader. The pre-vote waits for each non-voter's answer, a refused connection, or two election timeouts. A replica that cannot lead refuses only for entries that it knows to be committed, or it would block the group |
| With C down, A's checkpoint could show that B lacks a commit, but nothing compared them | Each of two voters holds every commit. A restarted candidate sends its commit position, and a voter behind it becomes lost, so the group waits for C as it does for an empty disk |
| After `--accept-data-loss`, the abandoned logs could have higher terms than the new leader, if C had missed some elections. One returning node then outranked every later commit. Found while fixing the first cause | That election skips 1,000,000 terms |

At first any candidate sent that position. The simulation then found a demoted, trusted candidate that had committed without one voter, and condemned it
wrongly (seed 4906); now only the other voter does. The second rule also does not apply if A has kept running. The manual promises that the group then survives B's restart "even with an old copy of its disk",
and A cannot tell that history from the harmful one ([L24](L24-undetectable-rollbacks.md)).

**Tests.** These failed before the fix: four of the five tests of `OutdatedVotersTest` (the fifth bounds the wait),
`ModelCheckTest#losesNoCommitThatARunningReplicaHolds` ("the leader of term=3 lacks committed index=12"), and the variant `TWO_OLD_COPIES` of Raft's
`SimulationTest` (seed 199). Both checkers had excluded these histories as beyond the assumptions.

`TestCluster` now reports a stopped node as down to a candidate, as a real machine's refused connection does. `DemotionTest#recoversFromRestartsAndAnOldDiskWhileAVoterIsDown`
allows no tick for a recovery, and is otherwise unchanged.

**Cost.** An all-voter election takes 1.6 s longer while a demoted replica or learner is silent, as when its machine is off. If both remaining voters restart, one from
an old copy, the group may wait for the demoted one or for `--accept-data-loss`, where it used to serve. The protocol between nodes has a new message.
