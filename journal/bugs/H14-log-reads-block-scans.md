# H14: reads of large log entries blocked a loop's scans

**Found by** an independent tester of the transaction core, a model.

**How it showed.** Four reads each named a log with an entry of 8 MiB 10,000 times. They timed out, and scans of another partition failed for over 30 s.

**Cause.** `RecordReader.readLog` loaded each log's next entry to learn whether it fits, so one read loaded 80 GB.

**Fix.** Once 32 MiB of entries did not fit, a read loads no more, and the remaining logs get only a cursor.

Three related suspicions from reading were not tried: a scan over many of RocksDB's deletion markers, a counter read at an old snapshot with many deltas, and a validation that restarts often. The last is bounded by the request's timeout.

**Tests.** `LargeLogReadTest#readStopsLoadingEntriesOnceManyDidNotFit` failed before the fix.

**Cost.** In such a read, a small log after the large ones needs a further page.
