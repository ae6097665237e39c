# L23: deleting `marks/` unblocked a group with two wiped replicas

**Found by** an independent tester of suspected losses, a model. journal/assumptions.md had called it impossible to enforce.

**Symptom.** Two of three replicas are wiped and the third lags, so the group refuses service. One wiped node restarts without the files in `marks/`, as after a
copy that omits empty files. The group serves, and its commits are gone.

**Cause.** Only the file said that the replica was lost. Once it had stored a term, its log looked like any other.

**Fix.** `HardState.lost` is written with the first term, vote or entry after the loss. A replica counts as recovered only once the cleared flag is durable,
so `/readyz` never precedes that. The file remains, because it must be durable before the log's recovery discards the evidence.

**Tests.** Both failed before the fix: `RepairTest#remembersLostReplicasWhoseMarksAreDeleted` on simulated nodes, and
`ModelCheckTest#losesNoCommitThroughDeletedMarks` ("the leader of term=3 lacks committed index=5" after five steps).

**Cost.** One more log sync when a lost replica starts, and one when it is admitted. The hard state has a new field; logs without it open unchanged.
