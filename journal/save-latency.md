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

Whenever the all-up p99 exceeded 150 ms, that of `sync` was 85 ms or more. The worst seconds mostly had 2 to 6 cores of I/O wait, and little withheld CPU. **The guesses of fresh memory
pages and of the compiler were wrong** as first causes; the compiler becomes busy only after a backlog has formed.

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

Stalls of 0.2 to 2 s remain, in all three [final runs](../docs/performance.md#headline). The probe's single 237 ms window suggests the host's own writeback of new blocks; that is not confirmed.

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

## What remains

The three final runs at 0cfac0a, in µs of CPU per save:

| Threads | All up | One down |
|---|---:|---:|
| Event loops | 193-196 | 121-122 |
| Disk threads: write buffer, drains, garbage and blob collection, scrubbing | 62 | 50-52 |
| Client port | 28-29 | 16-17 |
| Logs (goal: 15) | 23-27 | 16 |
| RocksDB's flushes and compactions | 12 | 27-30 |
| Compiler and collector | 4-5 | 4 |

With no fixed intervals, spare time turns into smaller batches, so CPU per save overstates the need: two loops did the same work for 239 µs in all. The floor of a commit
is two syncs, about 4 ms at p99 on reused files. The next steps, in the order of their likely gain:

1. **Disk stalls with all nodes up.** The store still grows during that phase, so the log writes new blocks, at 480 MB/s for the three nodes with the table files. Run the probe for the
   same three minutes and rate, to learn whether the machine can meet the goal at all. Then write less: 12 KB per save, for 6 KB of notes on three replicas.
2. **The loops with a node down.** Their profile is flat. The value cache's chains are its largest item, at 4% of all CPU. The blob collector takes 9%, and compactions start in that phase.
3. **One log per node** (470ccca) has not run on the benchmark machine. Neither have paced flushes, direct writes or the value cache alone.
4. The scrubber allocates an array for each piece of a file, about 4 KB per save at 8,000 saves/s. `headline` counts a hard-linked segment twice.
