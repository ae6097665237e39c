# H319: A stopped feed makes transactions on a queue of keys abort

**Found by** an independent tester, a model.

**Symptom.** A feed had no consumer, and 3 million keys of one partition were put and deleted. A scan for the next key then needed 3,000 empty pages, and 6 of 6 commits with a `check_range` up to it aborted as `UNAVAILABLE`. An abandoned staged step had the same effect on 4 of 6.

**Cause.** By reading, `ShardState` keeps the tombstone horizon below every feed and staged condition, and `RangeScanner.scanForward` and `RecordReader.findWriteSince` visit each retained tombstone. The abort's message wrongly blames another transaction's intent.

**Fix.** Each replica summarizes runs of deleted keys, in the background after 256 deletions in a partition, and whenever a query passes them. A scan or a range check seeks past the summaries. The feed retains what it did before. A commit that times out during its own search now says so. [The design](../skipped-rows.md) has the options, the costs and the measurements at ten times the size.

**What remains.** After a restart, the first scan passes the tombstones once, in pages of 1,000. A range check that comes before any scan can still time out then, but its retry continues where it ended.

**Tests.** `SkippedRowsTest#rangeCheckSkipsNoKeysThatStoppedFeedRetains` and `#abortNamesRangeSearchThatOutlastsTimeout`, and `KeySummaryTest`. In the tester's script, the first scan now takes one page and 0.2 s, and the commit 0.1 s.

**Expected failure.** `KeySummaryTest#firstScanAfterRestartPassesFewDeletedKeys` counts 7,507 cursor moves for 5,000 deleted keys. Its assertion holds without the restart.
