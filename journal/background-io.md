# Drains, and one budget for background I/O

## Problem

At `fa1cb96`, 545 of 593 log syncs above 8 ms fell in one round of drains. A drain wrote a table file without a rate limit, and
ingestion read it back from the device for its checksum. The goal was a sync p99 of 5 ms at 40,000 saves/s.
**That figure was not measured here:** every run below shared a 32-core machine with a load average of 20 to 37.

Ingestion also caused three defects. It needs hard links, since RocksDB copies only after `EXDEV` or `ENOTSUP` and Linux returns `EPERM`.
Its `copy.tmp` could stay for ever. And it did not always start a new manifest, so a large one kept deleted keys.

## How rows reach a table file

The Java API cannot pass a checksum to an ingestion, nor limit the rate of its read. Keeping ingestion without the read thus means
files without checksums. Two other designs were built.

`tools/storage-benchmark cedarleaf 150`, files in memory, the three variants side by side, two rounds. CPU is in µs per save over three replicas. The
store's threads also copy every value here, which a node does not. No compaction ran.

| Design | Store threads | Flush thread | Total | Load p99, ms | Table files, MB | Allocated, GB | Median G1 pause, ms |
|---|---|---|---|---|---|---|---|
| Write buffer, ingestion (`bb60f4c`) | 103, 91 | 0 | 173, 148 | 6, 13 | Not counted | 14.2, 15.4 | 11, 19 |
| **Write buffer, sorted into a memtable** | 104, 93 | 10, 9 | 188, 160 | 7, 14 | 372, 372 | 14.0, 15.3 | 9, 18 |
| Memtables alone | 159, 135 | 19, 14 | 251, 212 | 556, 803 | 439, 453 | 14.4, 16.3 | 9, 18 |

**Memtables alone lose,** although they delete about 800 lines. Unsorted insertion into one large skip list is slow, and it is on the path
that loads wait behind; both runs stalled the writer. The hoped-for shorter pauses did not appear. The buffers are a few arrays of primitives, which G1 does not copy.
The prototype had memtable Bloom filters, an insertion hint for final records and refreshed iterators. It is commit cbea326, reverted.

**The sorted memtable costs 12 to 15 µs more than ingestion.** It was chosen because latency comes first: nothing is read back, the checksum is
computed while writing, RocksDB's rate limiter applies, and the three defects are gone. A repair still ingests, by copying.

The memtable needs a third of the buffers' share of the store's memory. By default the heap limits the buffers first, so they keep their size.

## The budget

| Option | Verdict |
|---|---|
| A fixed rate | Too low for a restore or too high for a small disk. Not tried |
| RocksDB's auto-tuned limiter | It covers only RocksDB, and rises during each burst that it should spread. Not tried |
| A low priority for the threads | It does not slow their I/O, and gained nothing [before](storage-speed.md) |
| **Twice the last minute's average** | Background work then runs half of the time. Work that saturates it doubles it in 42 s |

42 s is too slow for a sudden load, so the limit is lifted before writes would wait. My first rule for drains, a second buffer that is three quarters
full, would have held a restore at the idle rate for most of each buffer. The rule now compares the buffer's filling with the drain's expected progress.

One run of 450 s each, side by side, with 512 MiB of store memory. The table files' sizes were sampled every 100 ms:

| | Samples with writes | Their median, p90 and maximum, MiB/s | Table files, MiB | Total CPU, µs | Stalls |
|---|---|---|---|---|---|
| Ingestion, unpaced | 24% | 55, 109, 189 | 2,304 | 253 | 0 |
| Memtable, paced | 58% | 26, 50, 215 | 3,394 | 285 | 0 |

The rate halves and compaction keeps up. The maximum is probably a lifted limit; that run had the first rule. The written bytes are a cost of so little memory,
probably because a buffer had 85 MiB, not 128.

| Not built | Evidence |
|---|---|
| Direct I/O for flushes and compactions | The flush thread's `write` and `sync_file_range` are 0.5% of a node's CPU. [An earlier trial](storage-speed.md) gained no CPU, and made loads take up to 12 s |
| Paced deletion of table files | On ext4 with `discard`, unlinking 1 GiB raised the slowest of 5 s of syncs to 16-22 ms, from 2-14. Truncating in steps gave 6-16. [On the benchmark machine](save-latency.md#the-long-stalls-are-the-disks) it mattered, and was built |
| Staggered flushes | A node's loops take turns at the budget. Nodes still flush at about the same time |

## The CPU of the disk threads

One profile of three nodes at 8,000 saves/s with 100,000 users, in its second minute. Shares of all samples:

| Work | Share | Action |
|---|---|---|
| Drain | 4.6% | None. Encoding RocksDB's batch in Java could save up to 1.5% |
| Insertion into the write buffer | 4.2% | Two thirds were the search, mostly cache misses. A pass now reads each list's first key ahead |
| Replica comparison | 3.0% | Each slice sorted a group's prefixes under the buffer's lock; it now sorts outside. Not measured |
| Flush thread | 2.7% | None |
| Garbage collection's reads | 1.4% | None |

A throwaway benchmark inserted 250,000 saves into one buffer; the medians of three alternating runs, in µs per save and replica:

| Saves per batch | Before | With the pass |
|---|---|---|
| 8 | 3.4, 3.0, 3.2 | 1.9, 2.1, 2.0 |
| 200 | 2.0, 2.3, 3.3 | 1.9, 2.6, 2.0 |

**Two of a save's six rows are still deletions.** By their share of the rows above, they cost about 5% with their reads. A compaction filter would replace them, but RocksDB's Java API takes only native ones.
Deltas still reach RocksDB, because reads need each for 60 s and a drain comes every 20 to 30 s.

## Deleting a group's files

`DeleteFilesInRange` also drops files of deletion markers. A table whose rows were all deleted got no range deletion, and its older rows came back.
A range deletion on every table would not suffice: a compaction can move it below level 0, where the call can drop it too, and an open snapshot does not see it.
So files go only from tables that have the deletion, while compaction is paused and no earlier snapshot can read them. No test forces that compaction race.
