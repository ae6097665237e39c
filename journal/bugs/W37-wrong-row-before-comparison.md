# W37: a wrong row is served before its replica knows of it

**Found by** reading, by the authors of [quarantine](../quarantine.md) and of [background I/O](../background-io.md), models.

**A wrong row with a valid checksum.** After a memory error, a replica can store a wrong row with a right checksum. If it leads, it serves
that row until a comparison reaches it. Two histories look the same to that process: in one a client wrote the row as it is, and in the
other it changed before its checksum was computed. Only a peer can tell them apart. So a fix needs a majority of replicas to evaluate every read and every
condition, where now the leader alone does. That redesign was attempted only for 0.9.0; see the end.

That argument assumed that the first checksum is RocksDB's. Since 0.8.0, [checksums start at the entry node](../row-checksums.md), so the histories differ, and `ReplicaComparisonTest#servesNoAlteredRowBeforeItsComparison` passes.
It still holds for a removed or revived row, which is [a stated limit](../../docs/guarantees.md#missing-and-revived-rows) (`#servesRemovedRowAsAbsentOnlyUntilItsComparison`, `#servesRevivedRowOnlyUntilItsComparison`).

**A lost verdict.** If the leader found a mismatch, its verdict was lost, and it then failed, the differing replica could be elected and serve. Only the leader knew of
the mismatch. Now it sends its own digest to the followers, and one that differs quarantines itself before it replies. The test is
`#servesNoWrongRowAfterALostVerdictAndALeaderFailure`, with the patch `scrub-quarantine-before-reply`.

It costs one message per follower and slice. A wrong leader makes its followers suspect themselves until the verdict; if it fails in between, the shard waits for its
return or demotion. By reading, two narrower cases remain: the follower also loses power before its mark is durable, or it is a copy of the wrong leader and misses the verdict.

**Rows that a deletion of files revives.** The code pauses compaction between a range deletion's flush and the deletion of its files, but no
test forced that race. `RangeDeletionTest#compactsNoRangeDeletionBeforeItsFilesAreDeleted` now makes a compaction due at that point, and waits
there. With the patch `storage-files-pause-compaction`, the compaction runs and the test fails. The code was right.

**Narrowed in 0.9.0.** An altered entry type removed a row, and RocksDB now detects that. [The fault model's rows](../fault-model-rows.md#missing-and-revived-rows) have the experiment, its cost and what stays.

**Attempted for 0.9.0, and still open.** In `e1dffea8`, a follower confirmed reads by key and conditions, and the expected failure `#neverServesARemovedRowAsAbsent` passed. It was reverted: in the simulation it added
a round trip to each read and 23 to 25% to a save's busy time, it failed seed 32, and time ran out for scans and outcomes. The final record filter, a leader's floor and pending deltas now have checksums
(`FinalRecordFilterTest`, `MemoryErrorTest`). A second execution of commits was not built. [The entry](../second-replica.md) has the measurements.
