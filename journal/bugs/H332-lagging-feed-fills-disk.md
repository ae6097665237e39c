# H332: A lagging feed ends in `DISK_FULL`, and the backup in repeated gaps (partly open)

**Found by** an independent tester, a model.

**Symptom.** In one run on 15 machines with disks of 8 GiB, at 40,000 saves/s, a feed without a consumer expired for lack of space. All shards then collected at once, and 5,625 saves got `OVERLOADED`. One starved node still filled its disk 37 s later, and 327,014 saves got `DISK_FULL`. The continuous backup recorded two gaps.

**Causes.** The margin was two reserves, whatever the write rate. Every lagging feed expired together, and no pin did. Nothing limited the collection, which on a small disk also looked up most blobs in RocksDB.

**Fix.** Feeds and pins expire by [the time that is left](../history-retention.md), the oldest first. Both collections follow the [background speed](../background-pacing.md), and the collector's tables no longer shrink with the disk.

**Result.** In the last run on 15 machines, and the last on six, the dead feed failed no save, and the backup's feed outlived it. Two earlier runs on 15 machines, before the last changes, had failed saves at the expiry, though no survivor's disk filled then.

**What remains.** A full backup that needs over two or three minutes on such a disk loses its pin, and starts again. In those two earlier runs none ended. A backup that falls behind while a zone is down can still expire.

**Tests.** `DeadConsumerTest.feedExpiresBeforeFastWritesFillTheDisk`, `RetentionLimitTest`, `CollectionSpeedTest`, and `BlobCollectorTest.freesSpaceAtTheSpeedLimitOfALaggingLoop`.
