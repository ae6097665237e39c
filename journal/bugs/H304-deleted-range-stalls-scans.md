# H304: After a large range deletion or trim, each scan costs seconds

**Found by** an independent tester, a model.

**Symptom.** From about 70 s after a `delete_range` of 1.5 million keys, one empty page of that partition took 2 to 4 s of CPU time, and scans of another shard took 3.5 to 5 s or failed, in 2 of 2 runs. That lasted 15 s in one run, and over 2 minutes in another.

**Cause.** By reading, `GarbageCollector` leaves a deletion marker for each row, and nothing requests their compaction. One seek of RocksDB passes all of them, so neither `MAX_SKIPPED_KEY_COUNT` nor the timeout bounds it, and four such scans occupy all range workers.

**Fix.** Each seek of a read has an end, so a read of one key or log passes no marker beyond it. A cursor records a long run of markers as a gap, and later cursors seek past it. The collector records the gap while it deletes. [The design](../skipped-rows.md) has the options, the costs and the measurements at ten times the size.

**What remains.** After a restart, the first scan passes the markers that no compaction has removed in one seek: 1.9 s of CPU time for 3 million. A backup or a digest passes them once per pass.

**Tests.** `DeletionMarkerScanTest` and `SpanCacheTest`. In the tester's script, the other shard's scans now take 0.01 to 0.6 s on a saturated machine.
