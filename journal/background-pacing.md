# Background work yields to saves

**Problem.** At the peak rate, a zone's return failed more saves than its loss ([H331](bugs/H331-returning-zone-fails-saves.md)), and the collection after a feed's expiry overloaded all nodes at once ([H332](bugs/H332-lagging-feed-fills-disk.md)).
In both, work that nobody waits for ran as fast as it could, on the cores of the event loops.

**Questions for real machines.** Which threads take the cores? How soon does an expiry free space? Do 15 machines at 40,000 saves/s then fail no save? The simulation has neither cores that threads share nor RocksDB.

## Method

Virtual four-core servers in three zones, each with 12 replicas and a disk of 8 GiB, under `cedarleaf` at 8,000 saves/s for each three servers, with a continuous backup. The network is a tunnel that takes about one core of each server.
Each run created a feed without a consumer, waited for its expiry, and then stopped a zone for 45 s. That is longer than the log of such a disk lasts, so every shard needed a snapshot. The exploratory runs had six servers.

## What the old code did

One run of 87b29500 on six servers. CPU time is in percent of a core, for the mean server that stayed up.

| Phase | Store's background threads | Loops ran | Loops waited for a core | Commit p99, ms | Least free space, GiB | Failed saves |
|---|---:|---:|---:|---:|---:|---:|
| The feed holds the horizon, so nothing is collected | 8 | 85 | 86 | 170 | 1.8 | 0 |
| The 16 s after its expiry | 66 | 69 | 114 | 1,958 | 1.55 | 0 |
| A zone is down | 48 | 83 | 91 | 290 to 830 | 2.3 | 0 |
| It returns | 110 | 64 | 113 | Timeouts | **0.7** | **481,818** |

So the causes that were found by reading were right, but incomplete:

1. The verification ran unpaced, for up to eight shards on each node. No snapshot was sent in the first 45 s.
2. The overload made loops hand over their leaders, and each handover discarded a verification or a snapshot. 29 transfers failed.
3. **An export retains every blob file that existed at its start.** So nothing was freed while transfers ran, the free space fell by 40 MB/s, and the last 240,000 failures came while a disk was at its reserve.

## The rule

`BackgroundPacer` turns the lag of a loop's ticks into one *speed*, a multiple of the write rate. It replaces `RepairPacer`, which was either off or at 1.5.

| Decision | Why |
|---|---|
| The speed is 3 ms divided by the lag above 1 ms | A formula has no state to oscillate or to recover. The constants are guesses that keep the old speed of 1.5 at about the old threshold |
| It is a multiple of the write rate, and not a share of the time | A backlog of garbage is proportional to the writes, so a floor of 1.5 proves that a collection ends |
| Snapshots have a floor of 0.5 | [The earlier floor](repair-pacing.md) assumed that a snapshot must outrun the writes. Only the catch-up after it must, and that keeps its 1.5 |
| The floor rises with the square of the shortage, once the disk's [remaining time](history-retention.md) is below a minute | A slow snapshot costs space, and `DISK_FULL` fails more saves than a late loop. A linear rise from 30 s came too late in run E |
| Garbage collection counts rows, against the rows written | Each deleted row was written once, so this also covers trims, folds and change rows. A fixed price in bytes would fall behind small rows |
| Blob collection counts freed bytes | It must pass faster over fuller files to free as much |
| A node sends one snapshot at a time while that uses up the rate | An export retains the writes of its duration. Four that share a rate retain four times as much, and a handover discards all four |
| The verification opens a new view for each step, and the snapshot's export opens only after it | It needs no consistent view, and so retains no file. The price: rows written behind its cursor are not verified before the receiver erases its own, nor are those in [a range that it has found empty](bugs/H975-verification-follows-a-growing-range.md) |

## Lookups on small disks

Once garbage was being collected, the background threads of every server kept using half a core, with no repair running. A profile and the event `blob_looked_up` showed 5,500 lookups a second, at about 55 µs each.
The tables that spare the collector those lookups were sized as parts of a write buffer, which is at most 1/512 of the disk. On 8 GiB, that left 2 MiB for the locations of a minute's garbage. They are now sized by the memory alone, as they always were on large disks.

One node with two loops on a RAM disk of 8 GiB, at 8,000 saves/s for 320 s, with a dead feed; one run each: **820,000 lookups before, and 26,000 after.**

## Results

One run each. They are on different hosts, and the later builds also have other changes, so they compare only roughly. Runs C and D cut the zone off and cut its power; the others killed its processes.
The table omits the failed saves of the first minute, which come from the step to the full rate: 32,123 in C, 103,933 in D, 320 in E, and none in the others.

| Run | Servers | Build | Failed saves: dead feed | Zone down | Zone returns | Cause of most failures | Verified |
|---|---:|---|---:|---:|---:|---|---|
| A | 6 | 87b29500, the old code | 0 | 0 | 481,818 | Overload, then a sender's disk | Yes |
| B | 6 | The first version of the pacer | 0 | 0 | 840,251 | A host withheld 1.7 cores, so its peer led 12 shards; also a sender's disk | Not awaited |
| C | 15 | One snapshot for each node | 16,869 | 28,808 | Over 1,045,000 | A host withheld 1.8 cores; the lookups below; full backups that never ended | Not awaited |
| D | 15 | 08df32a1 | 106,647 | 98,161 | 1,161,430 | Reserved cores, moved leaders, and [H730](bugs/H730-returning-node-fills-its-disk.md) | Yes |
| E | 15 | 5f9e0f10 | **0** | 2,921 | 360,465 | A sender's disk: 356,000 refusals were `DISK_FULL` | Yes, by each generator; the counters were not merged |
| F | 6 | 9d027835 | **0** | **0** | 500,168 | H730. The run had no failed read, and its p99 stayed below 380 ms until the disks filled | Yes |

After the feed's expiry, the worst p99 of 4 s was 2,195 ms in A, and 174 ms in F. The returning nodes were ready after 159 to 253 s in E, and after 105 and 119 s in F.

**So a repair no longer overloads the cores, but on disks of 8 GiB it still fills them.** No run had larger disks. [A later run](bugs/H331-returning-zone-fails-saves.md#two-cycles-on-9562e5c5) was overloaded again.

Run D showed two faults of changes that were made at the same time:

| Fault | Evidence | Change |
|---|---|---|
| Two loops reserved two of four cores beside the tunnel, and the idle class starved | The store's background threads waited for 3.3 to 7.4 cores' time, while 0.6 to 0.95 cores were idle. Loops reported disk delays of 1.2 to 2.5 s, and handed over their leaders | Beside other processes, three cores must remain without a loop |
| An overloaded loop moved a shard during its snapshot | The two busiest pairs of survivors finished 1 of their 24 snapshots in 150 s | It keeps that one shard, unless it leads no other |

## What stands in the way

- **The receiver's disk,** H730.
- **The sender's disk.** An export retains every file of its loop. In E, exports of about a minute took 1.5 GiB. With the steeper floor, F's senders kept 1.5 GiB free. That proves little: F had no shard as hot as E's, and H730 stopped its writes. An export that copies its blobs by their current references would retain nothing.
- **Capacity.** With a zone down, each shard needs both of its other nodes. On these hosts a server used 280 of 400% with all nodes up, so one host that withholds a core fails saves whatever the background work does. That caused the failures at the loss in C, and probably in E.
- **The verification doubles the reads.** In a profile, 70% of an export's CPU time was RocksDB's iterator, and not the blobs.
- **Compaction** takes 0.3 to 0.5 cores on these disks, whose write buffers have 16 MiB. It does not follow the background speed.

## Tried, and not kept

| Idea | Result |
|---|---|
| A nice value of 10 for the store's background threads and compactions, where no core is reserved | On two of four servers in one run. Their loops waited for a core for 80 to 100% of a core, and the others' for 70 to 108%. No gain |
| One snapshot at a time for each loop, with the verification reading an export | Both loops retained their files for 35 s at a time, and the free space fell from 2.5 to 0.9 GiB. That run also had a starved host, so its failed saves say nothing |
| One schedule for snapshots and the log's catch-up | Not built. A follower that always lags could starve a snapshot, or the reverse |
| Advance the horizon gradually on the leader | Not built. Each replica has its own load, and deleted data would stay readable longer |
