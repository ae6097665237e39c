# Bounding the log while a replica lags

## Problem

With one of three nodes dead and 60 shards, the survivors ran out of heap or disk once their logs reached
the limit. On a 1,536 MiB tmpfs with 500 MiB of notes and 3 MiB/s of overwrites, disk use went from 705 to
1,231 MiB in 10 s. The log stayed at 200 to 430 MiB against a limit of 192, and was rewritten 2 to 3 times a second.
A damaged replica pinned the log until the disk was full.

## Causes

The first guess was that the rewrite's bound applied per group. That is true, and explains the heap: 60 groups were read
and appended at once. But with that fixed, the simulation kept the limit and real processes did not: 88 MiB against 48.

| Cause | How it showed |
|---|---|
| Truncation by size released "the oldest flush", selected by its time. Each group read the clock separately, so on a real clock one group advanced per pass of 250 ms | The event counter rose by exactly 4 a second. The simulated clock stands still during a task, and hid it |
| The log being over its limit was the only condition for a rewrite, so healthy groups were copied, and blob links kept each copy | The counters above |
| A flush was due only at the limit itself, and unflushed entries cannot be released | By reading |
| A rewrite gave up at an unreadable entry, and skipped a group above 64 MiB | 4.2 MB against a limit of 1 MB in `LogLimitTest` |
| The limit ignored the available space, and entries after a snapshot had none | The same figure in two more tests |

## Options for a group that cannot release its entries

Only the last was built.

| Option | Verdict |
|---|---|
| Retire any unreferenced segment, and copy nothing | A gap in the sequence is how recovery finds a lost file. Each stuck group could still pin a segment of its own, with other groups' deleted data |
| A damaged replica drops its committed entries | They may be the second of two copies |
| Move single entries out of the oldest segment | After the originals are retired, replay sees later entries before earlier ones, and needs holes in the index |
| Copy the group in steps to a shadow list, which one last record swaps in | Chosen. Memory is one step of 1 MiB. A group that changes meanwhile is skipped: it is alive, and will release its entries |

A rewrite starts only if the retained entries are at most half the log, so it writes no more than it frees. Truncation
by size now asks the log which segments are in excess, and uses no clock.

## Result

`DeadNodeTest` for ten minutes, on 1,536 MiB with 614 MiB of notes and 3 MiB/s, in one run. No save failed, nothing was
rewritten, and the node caught up. The ranges cover both survivors, sampled every 30 s.

| Seconds | Disk, MiB | Log, MiB | Live heap, MiB |
|---|---|---|---|
| 30 | 763-830 | 127-130 | 75-80 |
| 120 | 1,026-1,097 | 180-186 | 62-76 |
| 210 to 600 | 1,193-1,305 | 102-138 | 74-94 |

Disk use levels off where the blob collector begins to work, not where the log does.

## Three allocated files

The ten-minute drill then failed at second 191, with 207 MiB of segments against a bound of 198. At a change of segment, the previous file keeps its
unused space until it is truncated, while the next is already being allocated. The limit now leaves room for three files.
Both reruns passed, on 8-core machines: no save failed, the disk stayed near 1,200 of 1,536 MiB and the heap near 55 MiB, and the node caught up.
