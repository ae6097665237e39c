# The store's write path and compaction

## Problem

At `4b2d922`, each row was three objects, once on its way to the write buffer and again in the drain. Of a save's
436 µs, insertion took 6.4%, the drain 4.5% and RocksDB's flush 1.4%. The goals for the whole store were 45 µs and 2.7 KB written
per save over three replicas, flat for 30 minutes. **Neither was reached.**

I expected the objects to matter most. They did not: short runs had hidden that compaction was the largest cost.

## Method

A throwaway row benchmark replayed one of two loops at 40,000 saves/s: 30 groups, a million notes and logs, 50,000 counters
with roughly Zipf's distribution, and 5% staged notes. Notes were 16-byte rows, and there was no log. It ran at six to eight times the real speed,
which stalled the writer in most runs. Figures are per save over three replicas, and times are replayed seconds.

Every figure is from one run on 12 cores of a busy 32-core virtual machine, often beside other variants. CPU is inflated, and
differences below a fifth mean nothing. The loop's 14 to 18 µs include generating the rows.

## Steps

Reused byte batches (`942cb4c`) were measured with `tools/storage-benchmark cedarleaf 150`. The store's threads fell from 120.6
to 106.4 µs, and the total from 202.7 to 194.7. The rows below include that and the [record index](record-index.md).

| Cumulative change | Window, s | Total µs | Compaction µs | Written KB |
|---|---|---|---|---|
| Memtable drain of at most 64 MiB, base level of 256 MiB | 0-200, 200-400, 400-600 | 70, 111, 117 | 15, 47, 53 | 2.8, 5.5, 6.1 |
| Drain into table files (`a894603`) | The same | 70, 109, 121 | 15, 49, 59 | 2.7, 5.5, 6.6 |
| Base level of 4 GiB, a drain every 5 s, 8 metadata files in level 0 | 0-600 | 72 | 18 | 3.0 |
| A fold every 128 adds, not 32 | 0-600 | 70 | 17 | 2.9 |
| The same, as committed (`3f8a11c`) | 0-300, -600, -900 | 72, 89, 87 | 15, 27, 29 | 2.6, 3.8, 4.0 |
| Drains of 256 MiB | 0-300, -600, -900, -1,200 | 59, 71, 85, 87 | 7, 13, 24, 23 | 1.7, 2.5, 3.5, 3.3 |
| A flush at 7/8 of the buffer's real size (`a6ec10b`) | The same | 64, 89, 96, 88 | 7, 22, 32, 22 | 1.8, 3.0, 4.1, 3.6 |

**Table files gain no CPU.** They spare the memtable, but cost a JNI call per row, and ingestion reads each file again
for its checksum. They stay because allocation fell from 6.3 to 4.7 KB, and because a drain of 256 MiB needs no
memtable of that size. The second read is useful: `SstFileWriter` drops its file from the page cache.
They were [later removed](background-io.md), because that read stalled the log.

**The third row gained most,** probably through its base level. Its three changes were not measured separately.

**The last row** is no faster and wrote more, but its allocation is 1.0-1.5 KB against 2.6-4.0, the benchmark's own included. My first
estimate of the buffer's size omitted its lists. Two drains then followed each other, and the second allocated a new buffer.

Variants of the fourth row, which ran beside it, were not taken:

| Variant | Total µs | Written KB | Why not |
|---|---|---|---|
| No compression of the last level | 67 | 3.1 | Within the noise |
| Blocks of 16 KiB | 66 | 2.9 | Within the noise, and a cold read takes four times the bytes |
| Universal compaction | 65 | 2.8 | A full merge needs twice the disk. It should gain more later, but this run ended at 600 s |

## What large drains required

| Problem | Fix |
|---|---|
| One growing array would be copied whole, and an ordered read listed every prefix of the buffer | Chunks of 4 MiB, and a prefix table per group |
| Deleting a group drained the buffer first, which would now block a loop's loads beyond the stall timeout | The group's buffered rows get point deletions |
| Ingestion ignores write stalls. With compaction paused, 60 of 60 files were accepted | An empty write first, which stopped the same experiment at 37 |
| A node's loops fill their buffers in step | One drain and one compaction at a time per four cores. The effect on latency was not measured |

A restart now replays up to 1 GiB of log per loop, not 256 MiB. That was not timed.

## What remains

In a profile of the fourth row, the drain took about 16 µs, insertion 8, the search for deltas below a fold 5.5, the
record index 6 and compaction 17. A save is six rows: a value, a log entry, a delta, an outcome, and two later deletions.

Not built: packing a counter's deltas into one row per drain. Reads at older snapshots need each delta for 60 s, so deltas
must be durable before they are garbage. Packed rows would also differ between replicas and between a write and its replay.
Log entries are still rewritten whenever level 0 merges into their level, so bytes written grow with the data.

## Scans

The drop from 1,238 to 839 scans/s between `0275f92` and `aa41022` ([other-paths.md](other-paths.md)) did not reproduce, and no cause was found
in the commits between them. Nodes and generator shared 12 cores; `cedartx workload paths scan`:

| Warm-up | Server `0275f92` | Server `aa41022` | Others |
|---|---|---|---|
| 5 s, the generators of both commits in turn | 615, 613, 855, 495 | 601, 857, 885, 876 | |
| 12 s | 460, 740 | 1,009, 1,010 | `4b2d922` 426, `d37eac1` 922 |

One commit varies by more than the reported drop. The JIT compilers were still busy 11 s into a run, and the original runs had 3 s of
warm-up. That is the likely explanation, but these runs on a busy machine do not prove it.
