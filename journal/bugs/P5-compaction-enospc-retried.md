# P5: a compaction's write that failed with `ENOSPC` was repeated

**Found by** an independent tester of the storage engine, a model, in release 0.4.0.

**How it showed.** After one `ENOSPC` on a compaction's output, the node kept serving and logged nothing, although a failed write or sync must stop it.

**Cause.** RocksDB treats that error as a soft one, and resumes by itself.

**Fix.** `CompactionFailureListener` [records a completed recovery](../deployment-faults.md#rocksdb), and every later flush reports the error, as it does for `EIO`.

**Test.** The scenario `COMPACTION_SYNC_WITHOUT_SPACE` of `UnreadableSectorTest`, with the mutation `storage-compaction-no-space`.

**Cost.** A node now exits if another program fills its disk during a compaction. A compaction that is known not to fit still only waits.
