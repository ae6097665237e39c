# P1: restarts reset the timer of erasure

**Found by** an independent tester of the storage engine, a model, in release 0.4.0.

**How it showed.** On an idle node that never ran for a whole hour, a deleted value was still in a table file after 65 days.

**Cause.** `LogCompactor` counted the hour to its forced flush from the start of the process. Without those flushes RocksDB never merges
level 0 of an idle store. The rewrite of old log segments needed two such hours.

**Fix.** The first interval lasts two flush intervals, one minute, and its pass also covers the segments of earlier processes. Storing the
time of the last pass would spare that one flush, for one more file; it was not built.

**Test.** `ErasureScheduleTest`, with the patch `erasure-after-restart`.

**Cost.** One small flush per loop and start.

**Other parts of this report, all from reading.**

- Open: a disk without room for twice the live bytes of one blob file rewrites no such file, so a deleted value in it stays. Zeroing the blob in
  place would leave its key in the index, and would write to a file that the log may share; that was not built.
  `BlobStoreTest#erasesADeadBlobOnANearlyFullDisk` shows it, as an expected failure.
  A second analysis found no safe small fix. Copying a file in parts and punching holes behind them needs a flush and the end of all views for each part,
  and after a restart the store cannot tell whether the log still reads the same file. Giving one loop the whole disk's space needs a lock among the loops,
  and only lowers the limit to one file. Neither was built. On a disk of 20 GiB or more with up to 16 loops, the limit is within the reserve, so the node already alerts.
- A scan's cursor can name a deleted key only while its tombstone exists, which is within the 30 days. A cursor is in no file of the cluster.
- A staged save can commit after its account's keys were deleted, unless it checks the account record. That is a new write in a serial
  order, and no deleted data returns. The cluster does not know which keys form an account, so only the save can state that dependency.
