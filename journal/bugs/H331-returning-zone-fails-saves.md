# H331: The return of a zone fails more saves than its loss (open)

**Found by** an independent tester, a model.

**Symptom.** On 15 machines at 40,000 saves/s, a zone that returned and needed snapshots failed 43,417 and 212,704 saves in two runs. Its loss had failed 9,434 and none. Six machines with the same load on each failed 481,818.

**Causes.**

1. The verification before a snapshot read the whole shard without a limit, for four shards of each loop at once. `RepairPacer` had one rate, whatever the load.
2. Leaders that moved discarded their snapshots, and leaders that had only queued one could not move.
3. An export retains every blob file of its loop, so a long one fills a small disk.
4. The returning node fills its own disk: [H730](H730-returning-node-fills-its-disk.md).

**Fixed:** the first two. One [background speed](../background-pacing.md) paces the verification too, and a busy node sends one snapshot at a time, whose leader stays.

**Open:** the last two. The verification no longer retains files, and a snapshot speeds up as its disk fills. But on disks of 8 GiB, the last runs still refused 360,465 saves on 15 machines, and 500,168 on six, nearly all with `DISK_FULL`. No run had larger disks.

**Tests.** `RepairUnderLoadTest` and `BackgroundPacerTest`. `BlobCollectorTest.freesTheGarbageOutsideTheRangeOfAnOpenExport` is an expected failure for the third cause.
