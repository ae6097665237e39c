# One sync on the commit path

## Problem

A frame is acknowledged after two syncs in sequence: its own, and that of [`log.end`](bugs/L14-damaged-log-end.md). A commit waits for two frames.
A prototype that synced `log.end` only every 100 ms had halved the median sync. The goal was that gain with the same guarantee: damage to an acknowledged frame
never passes as a torn write, and a plain power cut needs no operator. **The second sync stays.**

## Why the peers cannot decide

With one sync, a replica can record beside a frame what it holds, and so knows after a power cut that its last frame is doubtful. Protocol-Aware Recovery then asks the peers.
But the replicas write an entry at the same moment, so one power cut can tear it on two or on all three. Their disks then look exactly as after a commit and later damage to each copy.
Dropping the entry loses that commit, and waiting needs an operator after a plain power cut. So at least one replica must write something after its sync and before the commit, unless a torn frame looks unlike a damaged one.

| Variant | What it keeps |
|---|---|
| Commit once all three replicas have synced once, or two have synced twice | One damaged copy, but not two. It gains nothing with a node down |
| Each frame carries the end of the previous one, and is acknowledged after one sync | Nothing: the evidence is in the tail that the damage removes. That was L14 |
| *Overlap:* another thread stores the end of frame N while frame N+1 is written | Everything |
| *Chained:* the end is at the start of the segment, and one sync covers frame N+1 and the end of N | Everything, but a frame waits for the next |
| *Prefill:* the log fills blocks with a salted pattern ahead of its frames. An invalid frame is torn only if a sector still has the pattern | All but a lost write after a successful sync. Zeros cannot be the pattern, because they are the commonest damage |

## Probe

A C program with nine `O_DIRECT` writers shared 250 MB/s for 2 s per row, on an idle machine with ext4 without a journal and a virtual disk with one queue.
Times are from a byte's arrival until it may be acknowledged, in three runs. *Overhead* is what the device wrote per frame beyond its payload.
All files were in one directory, so their inodes shared blocks, which probably overstates the cost of new files.

| Variant | New files: p50, ms | p99, ms | Overhead, KB | Reused files: p50, ms | p99, ms | Overhead, KB |
|---|---|---|---:|---|---|---:|
| Two syncs (kept) | 2.2, 2.1, 2.2 | 4.1, 3.8, 4.0 | 20 | 1.4, 1.6, 1.5 | 2.6, 3.2, 2.8 | 13 |
| The same, with an end of 4 KiB, not 8 | 2.3, 2.0, 2.3 | 4.5, 3.6, 4.1 | 16 | 1.5, 1.6, 1.5 | 2.7, 2.9, 2.7 | 9 |
| Prefill | 0.7, 0.8, 0.8 | 2.2, 3.2, 2.6 | 23 | 0.7, 0.8, 0.8 | 1.8, 2.1, 2.0 | 22 |
| No end, which is unsafe | 1.2, 1.4, 1.3 | 2.4, 3.0, 2.4 | 10 | 0.7, 0.7, 0.7 | 1.7, 1.6, 1.5 | 5 |

The other variants ran only on a host that withheld CPU, so compare these rows only with each other:

| Variant | New files: p50, ms | Reused files: p50, ms | Frames a second, reused |
|---|---|---|---|
| Two syncs | 6.9, 6.2, 4.6 | 3.0, 2.2, 2.2 | 4,100, 5,600, 5,600 |
| Overlap | 7.1, 6.7, 5.2 | 3.5, 2.2, 2.0 | 6,300, 9,000, 9,500 |
| Chained | 4.9, 6.4, 4.4 | 3.7, 2.0, 2.2 | |
| No end | 2.2, 3.9, 2.0 | 1.9, 1.0, 0.9 | |

**Wrong guess: overlapping saves a sixth of the wait.** That holds if a sync takes a fixed time. Here the writers queue for one device, so the 60% more frames make each slower,
and each brings its overhead. A device with parallel queues may differ; none was available.

## Decision

Overlap and chaining gain nothing. Prefill does: about 1.4 ms per frame on new files, half of it because a sync of written blocks changes no metadata.
But it writes every byte of the log twice, about 8 KB more per save, and [written bytes](written-bytes.md) decide the p99 with all nodes up. It doubles an SSD's wear too.
It could pay where frames are a few KiB, since the pattern then costs no more than `log.end`; that would halve a lone client's wait for the disk. It needs a second set of recovery rules, and was not built.

In real nodes, [omitting the second sync](slow-commits.md#the-second-sync) shortens the median commit by at most 2 ms.
