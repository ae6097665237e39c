# H22: a shard refuses requests if a voter fails beside a quarantined one

**Found by** an independent tester of the operator's tools, a model. **Partly open.**

**Symptom.** A and B outvote C in one slice, and B stops before the pass ends. After 25 s the shard refuses every request.

**Cause.** After B's demotion, `ReplicaComparator.decideVerdict` counted the diverged voters of the whole pass against the remaining ones: one against one.
It quarantined A too, although a majority had confirmed each of A's slices.

**Fix.** A slice on which all voters agree keeps the earlier majorities, while one voter has not diverged. The pass ends, and C is repaired.

**Test.** `KnownOutagesTest#servesReadsIfVoterStopsBesideOutvotedReplica`, an expected failure before. **Cost.** None.

**Open.** If A and C differ in a slice that B has not judged, the shard still refuses (`#servesReadsIfOutvotedReplicaDiffersAgainAfterVoterStops`, an expected failure).
Two digests do not tell whether C has a second wrong row or A its first, and serving in the latter case is a wrong answer. By reading, it also refuses if the pass starts anew
without B, since verdicts are not stored.

**Closed for altered rows in 0.8.0.** With [row checksums](../row-checksums.md), C finds its own damage and takes a snapshot from A, so nobody needs B's vote (`#servesReadsIfVoterStopsBesideReplicaWithAlteredRows`).
The open case now needs two rows that are missing, revived or wrongly computed.

**Safety requires that wait.** B is down, and A and C differ in a row that B has not judged. If C's row is wrong, serving from A is right. If A's is wrong, it is a wrong answer. A and C hold the same two versions of the row in both histories,
and C's earlier fault says nothing about A's memory. Since 0.9.0, [checksums on RocksDB's entries](../fault-model-rows.md#missing-and-revived-rows) remove one more cause of such rows.
