# Where a save waits

## Problem

At fa1cb96, 40,000 saves/s on 3 x 6 cores failed 200,000 to 500,000 saves a run, with cores to spare. The goal is a commit p99 of 25 ms,
also with a node down. `cedartx_commit_stage_seconds` was built first, so that each run names the stage that waits.

Every row below is **one run** of `tools/benchmark/headline` at 40,000/s on an otherwise idle machine. Each table had its own machine, and hosts differ
by more than most changes do, so compare only within a table. Cells are all up / one down. "Typical p99" is the median of the seconds' p99s.

## The stages

A run with all nodes up, G1 and no fixed intervals; the client saw a p50 of 11 ms and a p99 of 59 ms:

| ms | port | queue | admission | validation | home | replication | reply | sync |
|---|---:|---:|---:|---:|---:|---:|---:|---:|
| p50 | 0.0 | 0.1 | 0.0 | 5.1 | 0.0 | 3.0 | 0.2 | 1.7 |
| p99 | 0.1 | 3.7 | 0.0 | 41 | 8.2 | 22 | 2.2 | 25 |

The medians add up to 8.4 ms, 76% of the client's; the aim was 90%. Medians of skewed stages add up to less than the median of their sum, and the
client's batch delay, its threads and the sockets are not stages. With a node down, the syncs take 1.2 ms but replication 6.7: the loops' turns are then the wait.

## The long stalls are the disk's

Whenever the all-up p99 exceeded 150 ms, that of `sync` was 85 ms or more. The worst seconds mostly had 2 to 6 cores of I/O wait, and little withheld CPU. The compiler becomes busy only after a backlog has formed.

A C probe ran nine `O_DIRECT` writers at 400 MB/s for 24 to 60 s. Times are from a byte's arrival until it is durable, in a typical 2 s window:

| Files of 64 MiB | p50, ms | p99, ms |
|---|---:|---:|
| Reused | 2 | 2 |
| New, allocated ahead | 3 | 6, and once 237 |
| New, while old ones are unlinked | 3 | **114 to 171** |
| The same, truncated and synced in steps of 4 MiB first | 2 | 14 to 25 |
| In steps of 1 MiB (kept) | 2 | 6 to 14 |

The file system is ext4 with `discard`, on a virtual disk with one queue. An earlier probe of 5 s without deletions could not see this, and one on a
development machine had found only 16 to 22 ms. `SpaceReleaser` and RocksDB's `SstFileManager` now free all large files in steps. In the product, one run
with steps of 4 MiB and one without could not be told apart (p99 59 and 49 ms): it reuses most segments. The steps stay on the probe's evidence.
They cost three defects, which a review found: truncating a segment that a blob file still used, `*.trash` files that outlived a repair, and a repair in place that got its space too late.

### The machine's floor

Stalls of 0.2 to 2 s remained. The same probe, for 120 s per row and with nothing else running, shows that **the disk cannot sustain three nodes' writes**. The last two rows had another host.

| MB/s | Files | p99 of each 4 s, ms |
|---:|---|---|
| 480 | New | 4 to 24 for 40 s. Then 10 of 20 windows above 500, most of them above a second |
| 480 | Reused in a ring of 46 GB | 3 to 17, and 12 of 30 windows above 500 |
| 480 | Reused in a ring of 4.6 GB | 2 to 16, with no stall |
| 380 | New | 16 to 87 |
| 260 | New | 3 to 9 |

A small ring never stalls, and a large one stalls like new files. So the limit is the rate of *distinct* blocks, probably at which the host writes its own cache back, and reusing files is no cure: 60 s of history make the ring large.
Three nodes write 480 MB/s and two 380. The notes alone are 245 MB/s, and incompressible. A commit needs two syncs, so its p99 of 25 ms needs about 300 MB/s or less on this disk, or 7.5 KB per save;
[the formats need 9.9 KB](storage-cpu.md#bytes-written). A warm-up of 200 s, after which the log reuses files, did not help either: the sync p99 was 225 ms.

Some stalls of that time were not the disk's, although they coincided with I/O wait: the heap [had shrunk, and grew within pauses](loop-cost.md#the-heap-shrank-and-grew-again-within-pauses). So the guess of fresh pages was right for those.

## Fixed delays and loops

At fa1cb96 with a switch for each interval; 1 million notes, phases of 30 s, G1 with a young generation of 1.5 GiB:

| Variant | p50, ms | Typical p99, ms | CPU per save, µs |
|---|---|---|---|
| No interval (kept) | 13 / 14 | 33 / 35 | 326 / 222 |
| Syncs 1 ms apart | 8.7 / 11 | 22 / 34 | 309 / 224 |
| Turns and port 0.25 ms, rounds 0.5 ms apart | 10 / 17 | 21 / 38 | 281 / 207 |
| Rounds 1 ms apart, and no survivor space | 11 / 13 | 21 / 28 | 301 / 223 |
| 4 loops | 10 / 16 | 33 / 44 | 338 / 236 |
| 2 loops | 9.9 / 31 | 20 / 63 | 239 / 164 |

The first row was its machine's first run, and the host withheld the most CPU in it. The two concurrent collectors below also had no interval, and a p50 of 9.3 and 9.7.
A sync takes over 1 ms, so an interval of 1 ms changes nothing. Pacing saved about a tenth of the CPU and no latency, so all four intervals were removed.
Only a loop at its frame rate still waits. Two loops are the cheapest and as fast with all nodes up, but cannot carry a failure.

**A connection between each pair of loops** (e5a0af3, reverted) halved the frames between siblings with a node down, from 0.62 to 0.30 per save. It raised those between nodes from
0.3 to 0.5, and left the p50 (21 and 22 ms) and the CPU (221 and 222 µs) as they were. It would also triple the connections.

## The collector

| Machine | Collector | p50, ms | Typical p99, ms | Longest pause, ms | Gap after the kill, s |
|---|---|---|---|---|---|
| First | G1, young 1.5 GiB | 8.7 / 11 | 22 / 34 | 24 / 28 | 0.3 |
| First | ZGC | 9.7 / 11 | 23 / 23 | 6 / 2 | **1.2** |
| First | Generational Shenandoah | 9.3 / 12 | 20 / 29 | 5 / 7 | 0.4 |
| Third | Generational Shenandoah | 74 (disk) / 25 | 137 / 43 | 4 / 4 | 0.4 |
| Third | The same, on a RAM disk | 9.5 / 18 | 24 / 38 | 5 / 5 | 0.3 |
| Third | G1, young 3 GiB, no survivor space (kept) | 10 / 15 | 26 / 27 | 9 / 22 | 0.4 |

The concurrent collectors meet the pause goal, but with a node down the loops are over 80% busy, and G1 on a real disk beat Shenandoah on a RAM disk. G1's pauses
take 0.1 to 0.2% of the time. Without survivor space, it stops recopying pooled arrays ([reused-memory.md](reused-memory.md)).

**A process with many small pages dies slowly.** Its sockets close only after its memory is freed, so its peers wait for the election timeout instead of seeing a
refused connection. All seven ZGC runs, whose heap has small pages, had gaps of 1.0 to 1.4 s. The value cache brought the same gaps to G1 (four runs, 1.0 to 1.3 s), and now asks for huge pages, with gaps of 0.6 s.

## Tried without a gain

| Change | Result |
|---|---|
| No uncommon traps (`-XX:PerMethodTrapLimit=0`), so that a failover deoptimizes nothing | The compiler used 0.3 instead of 2 cores in the worst second, but the loops cost 8 to 10% more, and the p50 with a node down rose from 25 to 34 ms |
| Compiler, RocksDB and disk threads at idle priority | p50 with a node down 18 against 21 ms, within the noise. That run also had the longest backlog after a disk stall |
| 4 loops on the final data path | p50 15 / 23 against 11 / 25 ms, for 9 to 14% more CPU |

## Failovers refused saves

Admission allowed a queue delay of 3 s only after it had seen a shard without progress for 300 ms. Elections had become faster than that, so their backlog met the limit of 500 ms.
Every change of leader now counts. Before, 6 of 8 runs failed 800 to 12,000 saves after the kill; afterward, 1 of 14 did, which had two loops.

## Each design alone

One run each at 04cd9ac, all nodes up, with 1 million notes and a phase of 30 s. The host withheld 2.6 to 2.9 cores in all three, so only large differences count.

| Variant | Saves/s | p50 / p99, ms | Sync p99, ms | CPU per save, µs | Allocated, KB |
|---|---:|---:|---:|---:|---:|
| Unchanged | 39,800 | 31 / 196 | 21 | 273 | 8 |
| No budget for background I/O | 40,200 | 64 / 1,868 | 398 | 256 | 10 |
| A buffered log, and no value cache | 31,700 | 124 / failed | 842 | 364 | 26 |

## With reserved cores

The wait with a node down was [the kernel's scheduler](core-reservation.md), not the loops' work. One run each at 3cd426a, on one machine, with phases of 30 s except in the first row:

| Variant | p50, ms | p99, ms | Typical p99, ms | Sync p50, ms | Longest pause, ms | CPU per save, µs | Of that, logs | Written, KB |
|---|---|---|---|---|---|---|---|---|
| Default | 6.7 / 5.8 | 155 / 18 | 22 / 13 | 1.4 / 0.8 | 26 / 19 | 337 / 233 | 36 / 28 | 12.4 / 9.5 |
| Generational Shenandoah | 6.1 / 5.9 | 162 / 20 | 14 / 12 | 1.2 / 1.0 | 6.8 / 3.5 | 344 / 235 | 39 / 29 | 11.9 / 9.5 |
| One log per node, all up only | 6.6 | 144 | 12 | 1.8 | 17 | 306 | 18 | 11.0 |
| 3 x 8 cores | 6.6 / 5.7 | 352 / 62 | 19 / 11 | 1.9 / 1.3 | 14 / 17 | 393 / 275 | 36 / 32 | 11.9 / 9.4 |
| 3 x 4 cores | 197 / 3,457 | failed | failed | 0.9 / 1.0 | 133 / 288 | 201 / 193 | 16 / 4 | 10.9 / 9.0 |

- **Shenandoah** nearly meets the pause goal, and now costs nothing that these runs show. It gained no p99 over the whole phase either, and some JDK builds lack it, so G1 stays the default.
- **One log per node** halves the logs' CPU, and still misses their budget of 15 µs. It has the same p50 and the same stalls. Its phase also began 20 s earlier, before the collector's copies.
  For 5% of the CPU, it would need shared recovery and a migration, and one lost sector would cost every group of a node. It stays a prototype (470ccca).
- **More cores** only make smaller batches. The stalls are the same disk's.
- **3 x 4 cores** completed 37,800 and 26,500 saves/s, with only 7.6 of 12 and 5.1 of 8 cores busy. So something other than the total CPU limits it. Two loops per node, and a value cache that is
  smaller than the notes, are the suspects: a save allocated 16 to 20 KB, as it does without that cache. This was not investigated.

[The roofline](roofline.md) accounts for the remaining microseconds.
