# A cache of each key's newest value

## Problem

The loop read notes from the page cache, so the log had to write through it. That took a fresh page for every 4 KiB
of log: 6% of the nodes' CPU at the peak, and a suspected cause of stalls. A direct read costs [45 to 70 µs](log-writer.md),
and a save comes with 1.7 reads of notes, so direct writes need a cache that nearly always hits.

## Options

Only the last was built. The hit rates are calculated for 2 million notes of 2 KiB at 40,000 saves/s, where a note's age averages 50 s.

| Option | Verdict |
|---|---|
| A ring of the log's newest bytes | 2 GB hold 19 s of log, and so a third of the notes. Most of the ring is overwritten versions |
| The newest values, on leaders only | A third of the memory, but after a failover a third of the reads go to disk, when the survivors can least afford it |
| Values in the record index | That is on the heap, whose size and pauses it would multiply |
| The newest values on every replica, outside the heap | Chosen. 4.3 GB hold all notes |

The layout below was [later replaced](storage-cpu.md) by a ring. Values were chains of 256-byte blocks, so that no size class could strand memory. The table has buckets of eight slots and never
grows, so the loop never rehashes. A slot names the key's digest and the version, and the record index decides which version is current.
Each clear of an index starts a new namespace, since a repair can give a version other bytes.

## Result

One run at 8,000 saves/s with 100,000 notes verified, and 0.002 reads per save went to the store. The machine was too busy for timings.
A read no longer finds damage to a cached value's file; the scrubber does.
