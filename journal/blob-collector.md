# A blob collector without a cliff

## Problem

At 40,000 saves/s, a run failed no save until free space fell below a quarter of the disk's capacity. Within seconds, writes doubled
and saves failed. Three rules switched at that one threshold: values were copied instead of shared with the log, the collector's goal went
from 50% to 80% live, and freed segments were no longer reused. After each flush, the collector then ran at full speed.
Its RocksDB lookups took 5% of all CPU.

## Design

| Decision | Reason |
|---|---|
| Garbage is limited by the live bytes and by the loop's share of the *available* bytes | Capacity says nothing about a disk that others use too. As garbage grows, the limit falls, so stores that share a disk settle without knowing of each other |
| Speed is the write rate times the fourth power of the pressure | The collector keeps up at a pressure near 1 whatever the load, and a deviation changes its speed gradually. The exponent was not tuned |
| The pressure from live bytes is capped at 1.2 | A large deletion on an empty disk is no reason for a burst |
| Segments that the log retains are skipped | With a peer down, copying out of them would use space and free none |
| The I/O budget is charged less above speed 1 | It takes 42 s to double, in which a disk can fill. Suspending it would be a new cliff |

`BlobCollectorTest` overwrites uniformly on a shrinking disk in memory, with small values and so with much overhead. Copied bytes per written byte:

| Disk / live bytes | 8 | 5 | 4 | 3.6 | 3.2 | 2.9 | 2.6 | 2.4 | 2.2 | 2 |
|---|---|---|---|---|---|---|---|---|---|---|
| Copies | 0.41 | 0.40 | 0.41 | 0.42 | 0.44 | 0.55 | 0.69 | 0.82 | 0.94 | 1.08 |

## Sampling against counting

`tools/storage-benchmark cedarleaf 400` with `-DmemoryMib=768`: one loop, 500,000 notes, uniform overwrites and ample space. The machine was
busy, so trust the counts and not the CPU times. Lookups, bytes and CPU are per save and replica; a temporary probe measured the collector's
thread and the files. Each row is one run, and each adds to the one above.

| Collector | Lookups | Copied bytes | CPU, µs | Mean blob files, MiB | Most copied in 250 ms, MiB |
|---|---|---|---|---|---|
| Before | 0.163 | 246 | 8.0 | 5,112 | 5.5 |
| Paced, with samples only | 0.115 | 159 | 8.3 | 5,264 | 2.5 |
| Dead bytes counted (two runs) | 0.145, 0.127 | 201, 173 | 9.2, 7.7 | 5,007, 5,130 | 2.9, 2.7 |
| Lookups in key order again (**chosen**) | 0.159 | 221 | 7.2 | 4,711 | 2.7 |
| Rejected: counted, and the record index confirms live blobs; not in key order | 0.107 | 190 | 7.0 | 4,800 | 2.5 |

**Counting saves no lookups.** The guess was that lookups find what is dead. But deletions already named most dead blobs, and a profile of the
counting variant put 81% of the collector's CPU in the lookups of the blobs that it then copies, and 5% in those of samples. Counting finds a victim sooner, and so trades
copies for space. It stays because it is current between sweeps, and exact when all deletions are named. Pacing halved the largest burst.

Counting cannot replace the samples. A deletion names its blob only if the record index knew it, so not after a restart or an eviction, and not for
a tombstone or a range. For the same reason the counts are not stored in the manifest: a start must sweep anyway. A deletion carries no length
either; the file's average counts until the next sweep, which spares the garbage lists 8 bytes per row.

The rejected prototype asked the loop's record index whether a blob is its key's newest value, and then skipped the lookup. That spared only about a fifth of the
lookups. With uniform overwrites every 50 s, most live blobs of a victim are versions that were replaced within the last 60 s, which the index does not have. It needed
steps in two phases, work on the loop, and a new safety rule. It could pay where victims hold cold notes. Key order, which the first paced version had dropped, took the CPU per lookup from about 60 to 45 µs.

## A disk that is half live

One node with two loops on a 3 GiB RAM disk, 480,000 `cedarleaf` notes and 5,000 saves/s for 220 s. Notes and 60 s of history are about 1.5 GiB. One run each, at the same time, and both verified.

| | Disk use in the last 80 s, MiB | Failed saves in that time |
|---|---|---|
| 0.2.0 | 2,323-2,435 | 0 |
| Now | 2,496-2,623 | 0 |

The new collector then copied 11 to 20 MB/s, beside 10 MB/s of new values. Both nodes refused over 140,000 saves in the first two minutes, while space was ample and the
machine's load average reached 70 on 32 cores. So this shows that disk use levels off, at about 85%. It does not show the cliff, which needs a disk that is the bottleneck.

## Not yet shown

By calculation, the headline's three nodes settle near 24 GB each on 80 GB of available space: 9 GB of notes and history, 6 GB of tables, spares and files that await a
flush, and as much garbage as remains available. No run has confirmed that.
