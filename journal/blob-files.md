# Blob files

## Problem

Large values were in RocksDB's own blob files. RocksDB frees those only as a side effect of compactions,
which also relocate the oldest quarter of the files whatever they hold. So:

- Space depended on the write rate, and was never returned after load stopped.
- Notes that nobody replaces were rewritten again and again.
- Notes passed through the write buffer, a batch, the memtable and the flush, and filled the buffer every
  64 MiB. Each flush made a small level-0 file that every seek had to visit.
- A seek for a head fetched the blob, because the Java API has no `allow_unprepared_value`.

## Options

| Option | Verdict |
|---|---|
| Forced collection in RocksDB | Measured before in [storage-speed.md](storage-speed.md): compaction cost 50 to 70% more. It still needs compactions to notice garbage |
| A column family for values, compacted by hand | Not built. A file is freed only after every table that refers to it is rewritten, and the oldest files go first, so 3 GiB of cold notes would be copied to reach the garbage behind them |
| Notes that stay in the log's segments | Not built. It would save one of two writes, but an entry is not a value, a follower may truncate it, and snapshots would need blob files anyway |
| **The store's own files, collected by their share of garbage** | Chosen |

The files need to know which blobs are garbage, and a delete is blind:

| Option | Verdict |
|---|---|
| Read the reference at each delete | Not built: a get per overwrite on every replica |
| Scan the data table | Not built: logs make it far larger than the references |
| Sample each file, and get each key of a selected file | Built first. Those gets took 15% of the CPU on `cedarleaf`, and the gets of reads 14% |
| **The same, after a table of recent references and deletions** | Chosen. The collector then took 5%. The table may forget, so nothing is stored and a crash needs no care |

## Space

One node and loop, 20,000 notes of 1 KiB (20 MiB), 5,000 overwrites a second for 400 s. One run each, sampled
every 20 s. The 60 s of readable snapshots alone are 293 MiB.

| Blob files, MiB | RocksDB's | Own |
|---|---|---|
| From 100 s to the end of the load | 413-1,069 | 445-677 |
| 60 s after it | 774 | 290 |
| 120 s after it | 774 | 21 |

The log and its spare segments took 320 MiB in both. Its limit of 4 GiB per loop, which a dead peer
makes it reach, could fill a small disk, so it is now also at most an eighth of the file system.

A first version copied without a limit. The originals stay until the next flush, so on a nearly full disk
the copies could have filled it; a pass now copies at most half of the available space. With a quarter,
the collector stopped for good in `BlobStoreTest`, where one file is 6% of the disk.

## One head cache instead of two

The store had a cache of kinds and versions, and each leader has its `HeadTable`. The store's was filled only
when the leader's missed, so it held the same keys at twice the size, and every replica looked up each write in it.
Its one other use was to turn a read's seek into a get. The leader now passes the version with the read, and the
memory went to the table of references. Heads no longer survive a change of leadership and back.

## Costs

- A missing file is noticed when it is read, not at the start.
- Each file takes two descriptors, one of them for reads on the loop.
- Copies share the newest file with new writes. A file of their own would keep cold notes together; not tried.
- The threshold was 512 bytes at first. That left 19% of `cedarleaf` notes in rows, and their gets took
  about 8% of the CPU, so it is 256.
