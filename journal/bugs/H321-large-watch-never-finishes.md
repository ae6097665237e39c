# H321: A watch of a very large range always gets `UNAVAILABLE`

**Found by** an independent tester, a model.

**Symptom.** On a saturated machine, 8 of 8 watches of a partition with 5 million keys timed out after 5 s. Without `wait_millis`, the pages reached the change in 16 s. A later run on a quieter machine passed.

**Cause.** `WatchTable.ShardWatches.finishRead` follows all empty pages within one timeout. At its end, `tick` discards the cursor instead of returning the last empty page, so every resend starts again.

**Fix.** At its timeout, the watch returns its last empty page, whose cursor the client follows. The pages also leave summaries of the unchanged keys, so each later read of the watch passes only the runs that were written. [The design](../skipped-rows.md) has the options, the costs and the measurements at ten times the size.

**Tests.** `SkippedRowsTest#watchIsAnsweredIfItsPagesTakeLongerThanOneTimeout` and `KeySummaryTest`. In the tester's script, the first watch now finds the change.
