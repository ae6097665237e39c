# H320: A transaction with 100 `delete_range` steps blocks its event loop

**Found by** an independent tester, a model.

**Symptom.** A legal transaction had 7,800 adds whose keys share 3,900 bytes, and then 100 ranges that cover them. A save to another shard of that loop waited 7 to 8.5 s and failed, 6 of 6 times.

**Cause.** By thread dumps, `RangeDeletions.addStep` compares every range with every key in one turn, and each comparison passes the common prefix.

**Fix.** `RangeDeletions` keeps the named keys sorted, and a range removes those that it covers, until a later step names them again. So a key is visited once for each of its own steps. Three other places compared every key with every range, and now search an index: the claimed deletions, the pending ranges and a standby's batch. Keys of 64 bytes or more are compared by the JDK's intrinsic.

In the tester's script, no save failed, and the longest took 1.1 to 2.4 s at a load of 120 on 32 cores. The tester had measured under 2 s for its control, which has the same 30 MB of keys. The limits on steps and ranges allow no larger case.

**Tests.** `SkippedRowsTest#overlappingDeletionsVisitEachNamedKeyOnce` and `#secondDeletionCoversKeyWrittenAfterFirst`.
