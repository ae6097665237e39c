# H331: The return of a zone fails more saves than its loss (open)

**Found by** an independent tester, a model.

**Symptom.** On 15 machines at 40,000 saves/s, a zone that returned and needed snapshots failed 43,417 and 212,704 saves in two runs. Its loss had failed 9,434 and none. Six machines with the same load on each failed 481,818.

**Causes.**

1. The verification before a snapshot read the whole shard without a limit, for four shards of each loop at once. `RepairPacer` had one rate, whatever the load.
2. Leaders that moved discarded their snapshots, and leaders that had only queued one could not move.
3. An export retains every blob file of its loop, so a long one fills a small disk.
4. The returning node fills its own disk: [H730](H730-returning-node-fills-its-disk.md).

**Fixed:** the first two. One [background speed](../background-pacing.md) paces the verification too, and a busy node sends one snapshot at a time, whose leader stays.

**Open:** the last two. The verification no longer retains files, and a snapshot speeds up as its disk fills. But on disks of 8 GiB, the runs after those fixes still refused 360,465 saves on 15 machines, and 500,168 on six, nearly all with `DISK_FULL`. No run had larger disks.

**Tests.** `RepairUnderLoadTest` and `BackgroundPacerTest`. `BlobCollectorTest.freesTheGarbageOutsideTheRangeOfAnOpenExport` is an expected failure for the third cause.

## Two cycles on 9562e5c5

This build has H730's pacing of installs, and H840's rule for one full disk. **A zone's loss failed no save, but both of its returns did.**

The set-up was that of [run E](../background-pacing.md#results): 15 virtual four-core servers with disks of 8 GiB, 60 shards, and `cedarleaf --viral-rate 5000 --preload` at 40,000 saves/s from three generators, beside a default continuous backup and a feed without a consumer.
Unlike in E, the zone was cut off and lost power. It was restarted after 45 s. The network is a tunnel that takes about one core of each server, and the hosts differ from E's. This is one run of 1,200 s, which had no time for a third cycle.

| Seconds | Phase | Failed saves | Failed reads | Servers' refusals: `OVERLOADED`, reads included | `DISK_FULL` | Nodes ready after |
|---|---|---:|---:|---:|---:|---|
| 0 to 262 | No fault. The dead feed expires at about 196 | 3,853 | 119,856 | 15,832 | 0 | |
| 262 to 307 | The zone is down | 0 | 0 | 0 | 0 | |
| 307 to 762 | It returns | **212,467** | 373,820 | 603,351 | 44,624 | 229 to 432 s |
| 762 to 807 | It is down again, 18 s after its last node was ready | 0 | 0 | 0 | 0 | |
| 807 to 1,200 | It returns | **2,199,135** | 464,386 | 937,386 | 1,825,852 | 232 to 323 s |

The run verified, counters included: 45,585,037 commits, 4,101,151 records and 109,199,278 reads, with no violation. No node crashed. The archive was not verified, because its older change files were discarded for space.

- **A return still overloads the survivors.** About four fifths of the first return's failures came before any disk was at its reserve. From second 340 to 480, the mean survivor had 0.32 idle cores, against 0.53 while the zone was down, and no host withheld more than 0.28 cores on average. So the first cause's fix is not sufficient on these hosts.
- **The second return began with 0.6 GiB less free space on each sender,** and mostly failed with `DISK_FULL`, until about a minute after the last node was ready. [H730](H730-returning-node-fills-its-disk.md) has the disks' figures.
- **The first return installed 84 snapshots for 61 replicas,** and aborted 18 installs. The second installed 65, and aborted 21. The reasons were not examined.
- **The backup had no restorable time after second 348.** Its first full backup ended at second 171. During the returns its feed expired four times, and all five further full backups lost their pins. The delay before the next attempt grew from 2 to 512 s, and a new gap did not reset it. That delay is [now limited](H332-lagging-feed-fills-disk.md).
- **The dead feed's expiry failed saves,** which it had not in run E ([H332](H332-lagging-feed-fills-disk.md)). One node made all those refusals, 16 to 24 s after the expiry. Of that phase's failed reads, 113,655 were never sent by one generator.
