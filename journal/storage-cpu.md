# The store's CPU time per save

## Problem

With one node down at 40,000 saves/s, the two survivors were 80% busy. Their disk threads took 51 µs per save and RocksDB's threads 28; the goal for both was 40.
A profile of one survivor at 04cd9ac, with a million notes, gave these shares of all its CPU:

| Work | Share | Cause |
|---|---:|---|
| Blob collector | 12.6% | About 50 µs for a lookup through 12 files of level 0, and a read of the device, for each blob that it copies |
| Drain | 6.8% | Two native calls and several cache misses per row |
| Write buffer | 6.2% | A skip list insertion per row, whose key comparisons each miss the cache |
| Flush, and compaction before its first round of `data` | 3.4% and 0.9% | |
| Value cache, on the loops | About 4% | A hash table, and chains of scattered blocks |
| Garbage lists, loads, digests, scrubbing | 4.7% | |

RocksDB's log gave the rows. A drain of 220,000 saves had 560,000 puts and 346,000 deletions in `data`, 220,000 final records, and 78,000 metadata
rows, of which 60,000 were deletions. That is 5.5 rows per save, and **3.5 µs per row** from the write buffer through the flush. Nearly all rows outlive their drain, since a
version or delta must stay for 60 s. So I left the rows and their format alone, and removed work per row.

## Method

`tools/storage-benchmark cedarleaf 400`, with a heap and `-DmemoryMib` of 1,500 MiB. It reports the replayed seconds 200 to 400, in which garbage collection, blob collection and
compaction all run. The machine had a load average of 30 to 46 on 32 cores, and one build's times varied by a third. Counts and shares of a profile are more reliable.

## Each change

One run each; every row adds to the one above. Times are µs per save over three replicas, and counts are per save and replica.

| Change | Store threads | Flush | Compaction | Loop | Lookups |
|---|---:|---:|---:|---:|---:|
| None | 72 | 9.0 | 16 | 48 | 0.109 |
| Deletion filter, and reads of neighboring blobs | 58 | 8.8 | 18 | 53 | 0.044 |
| Stacks in the write buffer, and a drain in bulk | 37 | 7.0 | 17 | 47 | 0.051 |
| Deletions follow relocated blobs (two runs) | 50, 44 | 9.8, 9.5 | 19, 17 | 55, 55 | 0.004, 0.003 |
| Value cache without its hash table (replaced) | 41 | 9.9 | 17 | 45 | 0.004 |
| Value cache as a ring | 30 | 7.0 | 17 | 39 | 0.004 |

The last three rows changed nothing that could raise or lower the flush, so its column shows the noise. From the fourth row's second run on, the benchmark keeps spare log files, as a node does.

**The deletion filter.** A lookup only has to show that the row was not deleted, since all puts of a key have one value. A Bloom filter of deleted keys has no false
negatives, so a blob whose key it lacks is live. The [earlier prototype](blob-collector.md) asked the record index, which knows only the newest versions.

**Wrong guess: that would end the lookups.** It left 40% of them. Most copied blobs are replaced versions, whose garbage lists name the old location, so each copy later
had to be looked up to be found dead. A table of moves fixed that. It is keyed by location: with the key's checksum, a collision would have marked a live blob as garbage.

**Reads of neighbors** gained less than expected. A direct read costs about 90 µs on this virtual disk, by the profile, and they remain the collector's largest cost, at 3 to 5% of the benchmark's CPU.
Reading whole files would cut that to about a third, by calculation, but read 100 MB/s per node beside the logs' syncs; it was not tried. `Files.getFileStore` cost another 1% until its result was kept.

**The write buffer** is rarely read, because the record index answers most reads. So a write only goes on its prefix's stack. The drain sorts the few rows of a prefix once it has
loaded them anyway, and encodes RocksDB's batch format itself. Java cannot append to such a batch, so a prefix or metadata table that exceeds the array continues with a native call per row.
Splitting it would be simpler, but RocksDB may flush by itself when it recovers from a full disk.
Reading a group's nodes in order before its drain did not help, presumably because the drain's pauses move it between cores. Prefetching each block of 64 prefixes did.

**Wrong guess: the value cache waits for its table and its links.** `Address cached values from their index entries` removed both, and its share of the loop stayed at a fifth.
`Keep each cached value contiguous, in a ring of reused slots` replaced it. Puts and frees then fell from about 7% to under 3% of the benchmark's CPU, and reads from 2.9 to 0.7%. The likely cause is a nested TLB miss for
each scattered block. The price is that free slots of one size class do not serve another until the ring reaches them.

## Alternating runs

04cd9ac against 3cd426a, with the same benchmark class, in the order before, before, after, before, after, after. The units are those above.

| | Store threads | Flush | Compaction | Sum for two replicas | Loop | Copied bytes | Written bytes | Load p99, ms |
|---|---|---|---|---|---|---|---|---|
| Before | 73, 82, 70 | 8.7, 9.2, 7.8 | 16, 18, 16 | 65, 73, 63 | 52, 53, 50 | 164, 185, 167 | 3,615, 3,673, 3,619 | 4.1, 1.4, 3.2 |
| After | 34, 25, 32 | 7.8, 6.9, 7.4 | 18, 15, 17 | **39, 31, 38** | 37, 38, 37 | 244, 272, 271 | 3,675, 3,833, 3,821 | **24**, 1.3, 1.6 |

The benchmark has no scrubber, digests or staged steps, and its loop also builds the requests. The run with a p99 of 24 ms shared its cores with my own tests; the cause is not confirmed.

**The collector now copies half as much again,** and the store's mean size fell from about 5,870 to 5,580 MiB. Its policy is unchanged; probably its slow steps had kept it behind its pace.
So near this point, 5% more space spares a third of the copies. A higher garbage limit would buy that back, but would change the [documented bound](../docs/sizing.md#disk), and was not tried.

## RocksDB's settings

A throwaway row benchmark wrote 12 drains of 200,000 saves, and waited for their compaction. The three variants ran once, at the same time. Times are µs per save and replica.

| Variant | Write buffer | Drain | Flush | Compaction | MiB |
|---|---:|---:|---:|---:|---:|
| As kept | 0.75 | 1.9 | 1.9 | 3.1 | 531 |
| Blocks of 16 KiB | 0.87 | 2.0 | 1.9 | 3.0 | 486 |
| No compression, and memtables in huge pages | 0.88 | 3.6 | 2.0 | 2.9 | 597 |

No setting matters. RocksDB's own 5 µs per replica would fall only with fewer or shorter rows, and compaction still grows with the data ([write-path.md](write-path.md)).

## Bytes written

Per save and replica at the peak. The table files are measured, and the rest is calculated from the formats.

| Part | Bytes |
|---|---:|
| Note | 2,048 |
| The commands of three shards, the progress entry and record headers | About 550 |
| The second copy of the 5% of notes that are staged | About 100 |
| Repeated and padded blocks: 4 KiB per sync, at 0.02 syncs | 90 |
| Flushes: `data` 290, final records 43, garbage lists and staged steps 97 | 430 |
| Blob indexes | 70 |
| **Before collection and compaction start** | **3,290** |
| The collector's copies | 160 to 330 |
| The first compaction | About 200 |

Three replicas thus write 9.9 KB at first, and about 11.3 KB in the steady state. The benchmark, which stages nothing, wrote 11.0 to 11.5 KB. **The goal of 10 KB is missed there, and the additional copies raised it by up to 0.6 KB.** Idle time adds syncs, and so bytes:
at 6,000 saves/s, 0.6 syncs per save cost 2.4 KB. Java accepts direct writes only in whole blocks of the file system. Compressing notes is the only large step left.

**The store cannot reach its steady size early.** No version is garbage for 60 s, and at 80 s the oldest files still have two thirds of their notes. By calculation, the headline's collector starts at about 100 s, and its
first files return to the log one flush later. Starting sooner would copy more bytes than it spares new blocks.

## Allocation

The scrubber now reads through one buffer. In an allocation profile at 6,000 saves/s after that, storage made a third of the nodes' 7.9 KB per save. The largest parts were write batches that grew again
whenever more than four were queued (11% of all), the final record filter's copy (2.4%), and key copies during relocations (2.2%). All three were removed, but not measured again.

## Long keys

240,000 keys of 4,000 bytes took a node with 1 GiB of heap to 10.2 GB. A compaction cuts files by their compressed rows, and builds the index in memory:
one file of 40 MB had an index of 896 MB. With `target_file_size_is_upper_bound`, indexes stay at 61 MB, and the node reached 3.1 GB. The top levels of the indexes, 3% of such keys, are no longer pinned either.
With that and `MALLOC_ARENA_MAX=2`, it reached 2.1 GB under load and 3.1 GB during a replay. The variable's own effect was not separated, and the launcher does not set it.
