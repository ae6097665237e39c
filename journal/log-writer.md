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

## Second round: allocation and direct I/O

### Problem

At 40,000 saves/s each node writes 107 MB/s to its logs. A segment lives on as a blob file for about three
minutes, so for that long every file is new and every page of the page cache is fresh. Each new segment also made
one sync wait for a file's creation, two renames and two directory syncs.

### Probe

Nine or three C writers shared 320 MB/s, and synced back to back, at most every 0.3 ms, for 3 s. Two runs per row, on ext4 without a
journal, on a virtual disk, at a load average of 30 from other programs. The p99 is therefore mostly noise.

| Writers | File | I/O | p50, ms | p99, ms | µs of CPU per sync | Context switches per sync | MB/s written |
|---|---|---|---|---|---|---|---|
| 9 | Growing | Buffered | 2.1, 1.9 | 8.9, 146 | 192, 206 | 4.2-4.4 | 376-379 |
| 9 | `fallocate` | Buffered | 2.0, 1.8 | 6.6, 4.6 | 176, 179 | 3.9-4.0 | 378-388 |
| 9 | Reused | Buffered | 1.0, 1.0 | 4.0, 2.7 | 85, 96 | 2.2 | 468-482 |
| 9 | Growing | Direct | 1.7, 1.5 | 5.0, 3.6 | 112, 156 | 3.7-3.8 | 344-347 |
| 9 | `fallocate` | Direct | 1.6, 1.4 | 4.4, 4.0 | 112, 107 | 3.4 | 347-352 |
| 9 | Filled with zeros ahead | Direct | 1.1, 0.8 | 9.8, 25.8 | 77, 63 | 2.3 | 745-752 |
| 9 | Reused | Direct | 0.9, 0.9 | 2.7, 13.0 | 63, 70 | 2.2 | 363-373 |
| 9 | Reused | Direct, `O_DSYNC` | 0.9, 0.7 | 4.2, 2.1 | 64, 60 | 2.2 | 374-388 |
| 3 | `fallocate` | Direct | 1.0, 0.7 | 4.2, 5.5 | 154, 104 | 3.2-3.4 | 330-336 |
| 3 | Reused | Direct | 0.6, 0.5 | 47, 3.4 | 76, 84 | 2.5-2.7 | 338-341 |

- `fallocate` gains little: the first write to an extent still changes metadata. Only a written file avoids that.
- Filling files with zeros buys the speed of reuse for twice the bytes, and had the worse p99 in both runs. It is not built.
- `O_DSYNC` gains nothing on a device without forced unit access, so `fdatasync` stays.
- Cheaper syncs become more syncs. Nine direct writers took 0.9 to 1.4 cores in every mode, or 23 to 35 µs per save at
  the peak; three took 0.5 to 0.7, or 13 to 18 µs. Without a sync interval, only one log per node can meet 15 µs.

### Naming a file ahead

A file used to get its name after its first frame was durable. Renaming it later, in the background, is unsafe where a
crash can lose both names, as it can in the simulation. So the file has its final name from the start, and the newest-segment
mark says which files must have a valid first frame. The price: if a node crashes in the milliseconds between a segment's
first sync and its mark, and that file is then lost, the log looks like an old copy, not like a damaged one.

Spares used to stay for up to two hours, 16 per loop. They now follow the last 40 s of writes.

### Direct I/O

The first round rejected it because reads would miss the page cache; the [value cache](value-cache.md) removes that reason.

- Padding each frame to 4 KiB would write about 2 KiB less per sync, by calculation. But at a low load it multiplies the log's size and
  the garbage in blob files, and it changes the format. So a write repeats its first block, as the page cache did.
- Linux drops pages that were read ahead during a direct write only as a best effort, and a stale page would count as damage.
  So a segment is read directly until it ends, and through the page cache afterward, which a follower's catch-up needs.

### One log per node

Commit 470ccca, reverted, has one thread write all loops' frames with one write and one sync. It has no recovery. A run at 3,000 saves/s with a
failover verified, on a machine too busy for its timings to count. On the benchmark machine it [halved the logs' CPU, and gained no latency](save-latency.md#with-reserved-cores).

### Long tasks

Releasing entries shifted arrays and counted references per entry, for up to 17 ms. The index now has chunks of
512 entries and one reference per run of entries in a segment. Its time was not measured again.
