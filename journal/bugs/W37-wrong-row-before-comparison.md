# W37: a wrong row is served before its replica knows of it

**Found by** reading, by the authors of [quarantine](../quarantine.md) and of [background I/O](../background-io.md), models. Still open in two of three parts.

**A wrong row with a valid checksum.** After a memory error, a replica can store a wrong row with a right checksum. If it leads, it serves
that row until a comparison reaches it. Two histories look the same to that process: in one a client wrote the row as it is, and in the
other it changed before its checksum was computed. Only a peer can tell them apart. So a fix needs a majority of replicas to evaluate every read and every
condition, where now the leader alone does. That redesign was not attempted.

**A lost verdict.** If the leader finds a mismatch, its verdict is lost, and it then fails, the differing replica can be elected and serve.
For the survivors this equals the history in which the leader failed just before the last digest arrived. Committing the verdict to the log would
narrow the window, but leaves those two histories, so it was not built.

`ReplicaComparisonTest#servesNoWrongRowBeforeItsComparison` and `#servesNoWrongRowAfterALostVerdictAndALeaderFailure` show both, as expected failures.

**Rows that a deletion of files revives.** The code pauses compaction between a range deletion's flush and the deletion of its files, but no
test forced that race. `RangeDeletionTest#compactsNoRangeDeletionBeforeItsFilesAreDeleted` now makes a compaction due at that point, and waits
there. With the patch `storage-files-pause-compaction`, the compaction runs and the test fails. The code was right.
