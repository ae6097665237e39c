# Erasing deleted data from files

## Problem

An independent check found a deleted note in a spare log file after 14 minutes. Reading the code
showed that no file had a bound in time, because every mechanism was driven by space:

| File | Kept deleted data until |
|---|---|
| Newest log segment, spares | 64 MiB more were written, for each file |
| The end of a reused segment file | A segment as long as the longest before it came, so possibly never |
| Blob file and its key index | It was at most 20% live, or all files were below 50% |
| Table file | A compaction happened to include it |
| `MANIFEST` | It reached 1 GiB, or the node restarted |

`ErasureTest` confirmed that at 4b2d922, with 2 s flushes, 3 s snapshots and 32 KiB segments. A minute after the
deletion, an idle node had markers in 3 spares, 8 table files, 2 blob files and both manifests. A busy node had them in
2 blob files, both manifests and, from reuse of its file, log segment number 121.

## The period

These are computed, not measured. At an average of 4,000 saves/s, each of Cedarleaf's 60 nodes holds
3.1 GB of notes and, after a year, 1.5 TB of rows. It logs about 40 GB a day (200 replicated saves/s
of 2.3 kB), and writes as much again to its store before any compaction.

| Rewrite everything every | Per node, after a year | Relative to those 80 GB | Bound |
|---|---|---|---|
| 1 day | 1,500 GB a day, 17 MB/s | 19 | 4 days |
| 7 days | 214 GB a day, 2.5 MB/s | 2.7 | 16 days |
| **12 days** | 125 GB a day, 1.4 MB/s | 1.6 | 30 days |

A table file can need two periods, and a staged condition keeps a tombstone for a day. 12 days thus leave
five days of a month for the work itself. The cost is small for the disk, 0.04 drive writes a day on 3 TB, but
not relative to the writes of an old cluster. Skipping files without deletions would gain little there:
keys are hashed, so nearly every file has one within days. The notes alone cost 0.26 GB a day.

## Options

| Part | Chosen | Rejected, without a trial |
|---|---|---|
| Log | End a segment that is still the newest after an hour, delete spares that are unused for an hour, and reuse only full segments. A busy log changes only by one write of zeros per segment | Zeroing each spare doubles the log's writes. No reuse doubles the cost of a sync ([write-ahead-log.md](write-ahead-log.md)). An interval of 5 minutes would end reuse below 220 kB/s per loop; an hour does so only below 19 kB/s |
| Blobs | Rewrite all files each period through the existing relocation. The time and a file number in the name of an empty file make that resumable, with no format change | Zeroing a dead blob in place leaves its key in the index and makes sealed files mutable. Looking up each blob first, to spare clean files, needs a second cursor that survives restarts |
| Tables | RocksDB's `ttl` and `periodic_compaction_seconds`, whose progress is in the files | A manual compaction starts over after a restart |
| Manifest | A new one for each change | The Java API cannot change the size limit of an open database. Since [automatic tuning](https://github.com/facebook/rocksdb/pull/14076), the limit is only a minimum, so `max_manifest_space_amp_pct` must be 0 too |

The new manifests add syncs to each flush and compaction, off the loop. Their cost was not measured.

## A wrong guess

I assumed that the two age options suffice, and the test on a whole node passed. A test of RocksDB 11.8.1 alone
did not. With a put and its deletion in two files of level 0, and all other levels empty, its log showed
`Compacted 1@0 files to L0` for each file in every period, and the key was still there after 40 periods. That is the
state of any small, idle cluster. The node's test probably passed because relocated blobs kept adding files.

Now the hourly flush, which the manifest needs anyway, deletes two unused keys at the ends of each table. Its file
overlaps all of level 0, and twelve such files trigger an ordinary compaction.

## Opening a release's files at any date

`ReleaseUpgradeTest` must commit steps that were staged for at most 24 hours. Injecting a clock would tie it to
internal classes. Instead the release ran under `faketime` in 2070, above the largest reading that the oracle follows,
so no real clock moves its timestamps. Its stored addresses are host names, which `jdk.net.hosts.file` maps to
loopback addresses that differ for each test process. The test therefore does not cover a clock that has advanced during an upgrade.
