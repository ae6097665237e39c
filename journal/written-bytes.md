# The bytes that a save writes

## Problem

With all nodes up, a save wrote 11 to 12 KB, of which 6.1 are its note. Three nodes on one disk then had a sync p99 of 80 to 245 ms, and two had no stall.
That disk [sustains about 380 MB/s of distinct blocks](save-latency.md#the-machines-floor), or 9.5 KB per save. The goal was 9 KB in all. **It is missed.**

## Method

All figures are counts from a busy machine, in bytes per save and replica. A script parsed the log of one node with 20 shards under `cedarleaf` at 4,000 saves/s, and RocksDB's log gave its flushes.
The steady state is the second half of `tools/storage-benchmark cedarleaf 600` with 1,500 MiB of heap and of store memory, one run per variant.

| Part | Before | After | Note |
|---|---:|---:|---|
| The note and the progress entry | 2,148 | 2,148 | Incompressible |
| Headers of two validations, two resolutions and a commit | 276 | 120 to 135 | With 0.5 to 1.6 entries per save |
| Keys and headers of the effects | 151 | 151 | |
| The second copy of staged notes | 105 | 105 | |
| Record headers | 30 | 30 | At the peak's 0.9 entries per save |
| Blob indexes | 63 | 63 | |
| Flushes and compactions | 778 | 656 | Flushes alone were 488 |
| The collector's copies | 297 | 133 | None in the first 100 s |
| **Distinct bytes, three replicas** | **11,540** | **10,240** | |
| `log.end`, repeated blocks and the file system's metadata, three replicas | About 1,700 | The same | 13 to 20 KB [per frame](second-sync.md#probe), at 0.1 frames per save |

The headline's first phase ends before most copies and compactions, so by calculation it writes 1.2 to 1.5 KB less than these columns.

## Command headers

The headers were six integers of 8 bytes each. Most resemble their predecessor in the entry, so each is now the varint of that difference; only the random half of an ID and the fingerprint stay whole.
That saves **about 450 bytes per save** on the disks, and 300 on the network. Effects are still read in place, and an intent's row keeps its layout. The CPU time was not measured by itself.
The measured node had one loop, whose shards share their attempt numbers. With several loops, each validation and resolution takes about 2 bytes more.

## Compression above the last level

`lz4` and `zstd` on the three files of one flush, in blocks of 4 KiB:

| | `data` | `final_records` | `default` | Sum | MB/s on `data` |
|---|---:|---:|---:|---:|---:|
| None | 366 | 47 | 75 | 488 | |
| LZ4 (kept) | 283 | 41 | 49 | 373 | 480 |
| zstd level 1 | 264 | 37 | 41 | 342 | 78 |

In the benchmark, LZ4 saves **360 bytes per save**, and the flush thread takes 12 µs in place of 9 to 10. Blocks of 16 KiB would save another 2 to 4%.

One codec for all levels let RocksDB move a file out of level 0 without compacting it, which a test noticed. **Snappy above the last level was the wrong fix.** It wrote the same bytes, but the flush took 31 µs.
Setting the codec by level prevents those moves too. The pauses of a drain are a third shorter, because the I/O budget now sees fewer bytes for the same rows; that is calculated, not measured.

## The collector

| Garbage limit, in live bytes | Collected at once below | Copied bytes | Size of the store at the end, MiB |
|---:|---:|---:|---:|
| 1 | 10% live | 297 | 6,469 |
| 2 | 10% | 222 | 6,646 |
| 1.5 (kept) | 5% | 133 | 6,935 |
| 2 | 3% | 81 | 7,529 |

The last two rows also have LZ4. I had expected the garbage limit to decide, but most copies came from the rule that a file at 10% is cheap at any pressure.
The kept setting saves **490 bytes per save** for about 7% more space; the next 160 bytes would cost as much space again. Segments also return to the log later, so more of a young cluster's syncs are on new files.
A disk that is short of space behaves as before: at 2.2 times the live bytes, `BlobCollectorTest` copies 1.00 to 1.06 bytes per byte over four seeds, against 1.01 to 1.05.

## Not built

| Option | Gain per save, calculated | Why not |
|---|---:|---|
| Writes of 512 bytes for `log.end` and for a frame's last block | 1,050 | They are not distinct blocks. An SSD would have to merge them into its pages, and Java needs a native call for them |
| One block in `log.end` | 400 | No gain in [the probe's](second-sync.md#probe) latency, and one bad block would cost the loop's replicas |
| A commit that refers to its staged value | 300 | Followers would load rows to apply it, and the feed, the salvage and the exports all read values from effects |
| Varints in the effects, and compressed blob indexes | 80 and 70 | Stored intents would need a second layout, and the gain is below the noise |
| Commands in a small ring of reused blocks, apart from the values | None, but 1,400 fewer distinct bytes | Each frame would sync two files, and only a disk with a large write cache gains |

By calculation, all of the first four together still leave over 10 KB in the steady state. Only smaller notes reach 9.

**A suspicion for long runs.** Each flush of `final_records` spans all groups, so each compaction of its level 0 rewrites the whole base level, which can hold 16 write buffers.
After hours at the peak that may write 1 to 2 KB per save. Cutting files at group boundaries would prevent it, but multiplies the number of files by up to the number of groups. It was not measured.
