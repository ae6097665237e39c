# L13: a wiped node was ready while a moving replica was still lost

**Found by** an independent tester of replication and membership, a model, on real processes.

**Symptom.** The source of a move is wiped, and answers `/readyz` with 200 before that replica has recovered. The manual then permits the
next disk loss. A second wipe stops the shard; a rollback, with the third voter lagging, erases commits.

**Cause.** `ReplicaSet.isReady` ignored every replica that a move adds or removes, although both are voters for part of the move.

**Fix.** A moving replica is ignored only if it is known to have lost nothing: it is neither lost nor damaged, and this process has either
been admitted with it or created it from a map that was already current. That also covers a target that starts from an old copy, which takes its replica for
new and cannot know that it was promoted.

"Current" had the same flaw. Any message of any metadata leader set the required version, even a late one or one of a deposed leader. Now a heartbeat
carries a number of its process, which the leader returns after a confirmation round.

**Tests.** `MovingReplicaTest#wipedSourceIsNotReadyBeforeItsReplicaHasRecovered`, `#targetFromAnOldCopyIsNotReadyBeforeItsReplicaHasRecovered` and
`#wipedTargetIgnoresALeadersAnswerFromBeforeItsStart` failed before the fix. `#moveLeavesItsNodesReady` guards the other side. The seeded simulation
had missed the bug because its loss budget looked at each replica's state, not only at readiness.

**Cost.** A node that restarts while it is a move's target is not ready until that replica is promoted. Each start costs the metadata group one confirmation round.
