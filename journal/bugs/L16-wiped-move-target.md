# L16: a wiped move target was not marked lost

**Found by** an earlier review (journal/assumptions.md), and shown in three ways by an independent tester of suspected losses, a model.

**Symptom.** A node that a move has made a voter is wiped, and copies a map from before the move from an outdated peer. When it learns of the move, it takes
its empty replica for a new one. With a second wiped voter and a lagging third, the shard serves without its commits. `cluster trust-disks` trusted that disk too.

**Cause.** `ReplicaMarks.isAdded` trusted the copied map. The second defence, `VoterTracker.detectLostLog`, ran only for a vote that the replica
would grant, and its verdict did not outlast a restart.

**Fix.** An empty data directory gets the mark `map.unconfirmed` before its first map. Until a confirmed metadata leader's map is stored, no replica
counts as added, so each starts lost. The directory with which a node founds or joins the cluster is exempt; a joiner now puts its directory's nonce into
the map, as founders do. The verdict of `detectLostLog` is durable through the fix of L23. A node that merely restarts has no mark, so the stalls of
an earlier attempt (c68e039) do not return.

**Tests.** `MovingReplicaTest#wipedTargetThatCopiesAMapFromBeforeTheMoveIsLost` and `#wipedTargetDistrustsItsMapAcrossARestart` failed before the fix.
Every wipe of the seeded simulation sets the mark too. Raft's model has no cluster map, so it cannot hold this history.

**Cost.** A replica that a move adds to a wiped node in its first moments is reported as lost until it is promoted.
