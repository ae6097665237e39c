# Row layout and RocksDB settings

## Problem

A save writes a note, a counter delta, a log entry and a final record on each of three replicas. The
roofline allows about 120 µs of CPU for those and two reads. Reads of a counter or a log must not
slow down as its history grows.

## Layout

One blind row per step, newest first, so that apply never reads and replay is idempotent;
[docs/storage.md](../docs/storage.md) has the format. These alternatives were rejected by reasoning,
not by measurement:

| Alternative | Why not |
|---|---|
| A head row per key | One more write per step, and a read at apply for adds that arrive out of order |
| A merge operator for counters | Not idempotent under replay, and no reads at older snapshots |
| A compaction filter for old versions | The Java API cannot implement one |
| A range deletion per fold | Every iterator pays for range tombstones |
| One garbage row per replaced version | One more put and delete per save than a list per checkpoint |
| One JNI call per row | A batch is instead serialized in Java and passed in one array |

## Measurements

`StoreBenchmark`: 16 groups, 100,000 users drawn uniformly, 300,000 operations per phase, 16 per turn,
notes of 1-2 KiB, a 512 MiB cache, RocksDB 11.8.1. The figures are µs of process CPU per operation,
including request construction, flushes, compactions, garbage collection and JIT compilation, but no
thread wakeups. Each cell has the first and the second round of one run. The 32-core machine was
heavily loaded by other work, and the variants ran concurrently: the two runs of the chosen settings
differ by up to 10 µs for a save, so only large differences mean anything.

| Settings | Apply a save | Read a note | Note head | Log head | Missing head | Missing final record | Disk, MiB |
|---|---|---|---|---|---|---|---|
| Chosen, run 1 | 46, 41 | 20, 17 | 24, 44 | 12, 19 | 5.0, 3.2 | 3.4, 4.5 | 542 |
| Chosen, run 2 | 35, 40 | 19, 18 | 25, 32 | 10, 20 | 3.8, 2.3 | 2.5, 2.5 | 542 |
| Notes inline, not in blobs | 45, 35 | 25, 26 | 29, 44 | 16, 21 | 6.1, 6.4 | 3.7, 3.5 | 652 |
| Unpartitioned index and filters | 42, 44 | 18, 16 | 25, 37 | 9, 19 | 3.6, 2.9 | 2.7, 2.4 | 542 |
| No compression | 44, 49 | 19, 16 | 24, 34 | 9, 19 | 5.1, 3.1 | 3.9, 2.8 | 572 |
| 32 MiB write buffer, not 128 | 40, 38 | 21, 13 | 26, 33 | 12, 17 | 4.6, 3.3 | 3.6, 3.3 | 532 |
| Hash skip list memtable | 38, 38 | 22, 17 | 25, 37 | 14, 11 | 5.2, 3.0 | 4.2, 2.4 | 568 |

Every load phase follows a flush, so it reads table files, not memtables. The head phases come first,
and probably absorb cache warm-up and the compactions left over from the writes: a head does less work
than the read of a note, yet measures higher.

A committed final record with a time-ordered ID takes 34.3 bytes in table files (41.8 without
compression) and about 7 µs to write.

## Decision

Blobs from 1 KiB made reads cheaper and the files smaller. No other variant was clearly better, so
partitioned indexes (bounded memory), LZ4 and the standard memtable stay.

Three applies cost 105-140 µs, which leaves nothing of the roofline's figure for loads. What remains
to try:

- Fewer rows per save: one delta row per counter and Raft entry, and packed final records.
- Heads cached above the store. The Java API has no `allow_unprepared_value`, so a seek that lands on
  a value fetches its blob; it also has no setter for a blob cache, so each fetch is a file read.
