# The log's write path, and one writer for all loops

## Problem

A sync costs about 250 µs of CPU on these virtual machines, whatever it carries, and each loop syncs its
own log. With four loops the syncs were 12 to 23% of all CPU. Each entry also cost a `LogRecord`, its
builder and an index object.

## Encoding

An entry is copied once, into a reused direct buffer, behind five varints. Those are the bytes of a
serialized `LogRecord`, so old logs, recovery and the location of damage need no second decoder. The
index keeps three longs per entry. Appending is now 0.7% of a node's CPU at 22,000 saves/s, and an allocation
profile of 2 s had no sample in the log or the blob store.

## Kind of write

A C program wrote and synced 800 times per mode, and then read 2 KiB at scattered offsets. Three runs, on
ext4 on a busy machine; µs of the thread's CPU.

| Write | File | Per sync of 8 KiB | Per sync of 48 KiB | Per read |
|---|---|---|---|---|
| Buffered | Growing | 212, 246, 206 | 248, 264, 249 | 1.3-2.5 |
| Buffered | `fallocate` | 164, 178, 138 | 209, 190, 194 | 1.3-2.3 |
| Buffered | Reused | 78, 67, 92 | 117, 107, 108 | 1.3-2.0 |
| `O_DIRECT` | Growing | 176, 166, 212 | 205, 227, 259 | 43-64 |
| `O_DIRECT` | `fallocate` | 146, 162, 120 | 168, 178, 164 | 45-70 |
| `O_DIRECT` | Reused | 75, 63, 71 | 64, 111, 78 | 45-61 |

`O_DIRECT` saves about 25 µs per sync, but each save reads 1.4 notes back, at 50 µs instead of 2. So
writes stay buffered. `fallocate` saves about a quarter until files are reused. It is not built: it needs a native
call, and takes 64 MiB at once for a segment that a drain may end after a few KiB. It remains a possible gain.

## Sharing the writer

Commit `ae0cca9`, since reverted, switches a running node between the variants. Its shared file has no
recovery and frees no space, so it shows the most that this design could gain. Three nodes ran on three cores
each, with four loops, on a machine that others also used. There are two phases of 4 or 5 s per variant, so
trust the CPU of the log threads more than the latency.

| Writer | Sync interval | µs per save at 5,000/s | Commit p50, ms | µs per save at 10,000/s | Commit p50, ms |
|---|---|---|---|---|---|
| A thread per loop | None | 210, 241 | 12, 13 | 106, 93 | 44, 26 |
| A thread per loop | 2 ms | 217, 255 | 13, 14 | 100, 92 | 22, 29 |
| A thread per loop | 4 ms | 149, 160 | 17, 14 | 77, 70 | 25, 23 |
| One thread, a file per loop | 2 ms | 135, 139 | 19, 20 | 60, 53 | 39, 36 |
| One thread, one file | 2 ms | 87, 110 | 28, 16 | 57, 48 | 28, 38 |

- An interval of 2 ms gained nothing, against expectation, although it removed up to a third of the syncs.
- One thread syncs the files in turn, so each commit waits for the other loops' syncs twice.
- One file is the cheapest, by about 0.25 cores over three nodes or 5% of their CPU, and had no better latency.
- A dedicated thread was not measurably cheaper than the thread pool. It stays because its CPU can be read separately.

## Decision

Each loop keeps its own file and thread. The interval grows from 0 to 4 ms with the node's requests in
progress, so a lone client never waits. One file would need shared recovery, retirement and blob
collection, and a migration, and one lost sector would cost every group of the node. Its 5% are left unclaimed.

Until the first segments die, about two minutes into a steady load, every write also needs new
page-cache pages: 8% of a node's CPU at 22,000 saves/s.

## The newest segment

A missing newest segment left a shorter log that looked intact. An empty file now names the newest
sequence. It is renamed after the segment's name is durable and before its first frame is acknowledged,
which costs one more directory sync per segment.
