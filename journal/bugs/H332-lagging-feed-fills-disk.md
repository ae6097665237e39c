# H332: A lagging feed ends in `DISK_FULL`, and the backup in repeated gaps (partly open)

**Found by** an independent tester, a model.

**Symptom.** In one run on 15 machines with disks of 8 GiB, at 40,000 saves/s, a feed without a consumer expired for lack of space. All shards then collected at once, and 5,625 saves got `OVERLOADED`. One starved node still filled its disk 37 s later, and 327,014 saves got `DISK_FULL`. The continuous backup recorded two gaps.

**Causes.** The margin was two reserves, whatever the write rate. Every lagging feed expired together, and no pin did. Nothing limited the collection, which on a small disk also looked up most blobs in RocksDB.

**Fix.** Feeds and pins expire by [the time that is left](../history-retention.md), the oldest first. Both collections follow the [background speed](../background-pacing.md), and the collector's tables no longer shrink with the disk.

**Result.** In the last run on 15 machines, and the last on six, the dead feed failed no save, and the backup's feed outlived it. Two earlier runs on 15 machines, before the last changes, had failed saves at the expiry, though no survivor's disk filled then.

**The delay before the next full backup.** In the [last run of H331](H331-returning-zone-fails-saves.md), five full backups lost their pins, and the delay grew to 512 s while nothing new was restorable. It was one sleep, which no gap could end.
The scheduler now compares the elapsed time with the delay at every poll, and limits the delay to 30 s while no full backup is connected to the archive's end. That covers the first full backup, a gap and a lost file alike. Resetting the delay at each gap was rejected: it would grow again during the same outage, after the last gap.
The cost is that a full backup that always fails, for example at a lost value, restarts every 30 s until one is complete. That run was not repeated.

**What remains.** A full backup that needs over two or three minutes on such a disk loses its pin, and starts again. In those two earlier runs none ended. A backup that falls behind while a zone is down can still expire.

**Tests.** `ArchiveTest#failedFullBackupIsRepeatedSoonWhileNothingNewIsRestorable`, `DeadConsumerTest.feedExpiresBeforeFastWritesFillTheDisk`, `RetentionLimitTest`, `CollectionSpeedTest`, and `BlobCollectorTest.freesSpaceAtTheSpeedLimitOfALaggingLoop`.

`SmallDiskTest#keepsThePinOfAFullBackupForFourMinutesOfOverwrites` is an expected failure for the lost pin. Its snapshot takes under 2% of the disk, but the pin retains every later version too, and expired on each of five seeds. On a disk of ten times the size, it did not. The expiry of a backup's feed while a zone is down, and the saves that a dead feed's expiry fails, have no test; the simulated collection takes no CPU time from the loops. Nor do the backup's reads from the store, so a test would have to pause the backup itself, and would show only the documented expiry of a lagging feed.
