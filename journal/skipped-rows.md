# Skipped rows

## Problem

Five bugs had one shape: a read passed any number of rows that gave no result, and the next read passed them again. The rows were deletion markers ([H304](bugs/H304-deleted-range-stalls-scans.md), [H322](bugs/H322-reverse-scan-of-hot-counter.md), [H303](bugs/H303-ttl-renewals-stall-collection.md)), retained tombstones ([H319](bugs/H319-stopped-feed-aborts-queue-commits.md)) or unchanged keys ([H321](bugs/H321-large-watch-never-finishes.md)). The limit of 1,000 keys per page bounded only the last two, and only per page.

The rule is now: **a move ends where its query does, and a replica passes a long run once.** [storage.md](../docs/storage.md#skipped-rows) describes it. The loop has a rule of the same kind: a page ends where its bounded search for intents did ([H302](bugs/H302-scans-of-stranded-intents.md)), and longer work takes several turns ([H810](bugs/H810-inherited-intents-depose-each-leader.md)).

## Options

Only the last was built. The others were rejected by reasoning.

| Option | Verdict |
|---|---|
| Compact where markers accumulate | A hot counter makes markers constantly, so saves would pay for constant compactions. It helps neither in the write buffer nor with retained tombstones |
| `max_skippable_internal_keys` | The Java iterator does not tell where it stopped, so no page could continue |
| `min_tombstones_for_range_conversion` | Reads would write durable range deletions, so a mistake loses data. It does not see the write buffer |
| Move retained tombstones to another table | A new format, and nothing for markers or watches |
| Index recent writes for range checks | Every save pays, and scans gain nothing |
| Remember runs in memory | Chosen. No format changes, and forgetting a span costs only time |

## Details that matter

- **Bounds come first.** Without an upper bound, RocksDB's `next` enters a known gap before the caller can seek past it. Pooled iterators therefore have bounds whose bytes change before each seek, as in RocksDB's own stress test.
- **Two levels of gaps.** A merge moves the base cursor to its next row even if the buffer has an earlier one. Gaps of the merged rows alone would leave that move unbounded after one put into a deleted range.
- **A span is valid from its finder's write position.** An older cursor that used it could skip a tombstone and still see the value below. The finder also excludes the puts that have arrived since it opened.
- **Summaries stay small.** One summary of a whole run has the timestamp of its newest write, so any slightly older snapshot would pass the whole run again.
- **A wrong guess.** A drain first removed everything between its lowest and its highest put from a gap. One key at each end of a partition then erased the gap, which a test showed. Now each put divides it, to a depth of three.
- **The collector passes its own markers,** one step later, so no read meets more than a few steps' worth. Passing them backward from the last row doubled the cost of collecting tombstones, since each backward step in the write buffer is a search. It now starts at the first.

## Ten times the size

One store on RocksDB with 256 MiB, without a cluster, in one run each. Times are the CPU time of the thread that runs all loads and drains, at a load of about 100 on 32 cores. Counts are RocksDB's key comparisons. They omit the write buffer, which the times include.

| Bug and size | Query | The script's size | Ten times |
|---|---|---|---|
| H304, 1.5 million keys | First scan after the collection | 23; 2 ms | 20; 1 ms |
| | The collection | 71 million; 25 s | 594 million; 341 s |
| | First scan after a restart | 24 million; 1.9 s | 81 million; 7.3 s |
| | The next one | 7; 1 ms | 22; 1 ms |
| H319, 3 million keys | First scan | 1 page; 125 ms | 3 pages; 177 ms |
| | Range check | 73; 11 ms | 330; 3 ms |
| | First scan after a restart | 3,000 pages; 6.6 s | 30,000 pages; 88 s |
| | The next one | 89; 2 ms | 122; 2 ms |
| H321, 5 million keys | First watch | 5,000 pages; 7.8 s | 50,000 pages; 67 s |
| | After one more write | 40; 5 ms | 118; 4 ms |
| H322, 900,000 adds | Second reverse scan | 56; 2 ms | 82; under 1 ms |
| H303, 240,000 renewals | The collection | 3.2 million; 1.9 s | 28 million; 21 s |

## Cost

The same store with 300,000 keys, in three alternating runs of each version. The values are µs of CPU time per key in the last repetition of each run, all on background threads except for a part of the put.

| | Before | After |
|---|---|---|
| Put, with its drain | 2.3, 2.7, 3.1 | 2.6, 2.6, 2.6 |
| Collection of a replaced value | 1.8, 2.3, 2.3 | 2.5, 3.0, 2.9 |
| Load of a head that the record index lacks | 12.9, 15.8, 16.0 | 16.2, 17.1, 18.0 |
| Scanned value | 1.3, 1.2, 1.2 | 1.4, 1.4, 1.4 |
| Summary and collection of a tombstone | 10.1, 10.1, 10.2 | 20.9, 19.7, 19.8; 16.0 in one run after the last change above |

The writer thread looks up each put's prefix once the table has a span. A save does nothing new on the loop. No cluster benchmark was run.

## What remains

- Spans are lost at a restart, so the first reader pays for the whole run. For markers that is still one seek, and up to four workers can be in it at once.
- Backups, exports and digests use no spans. Each passes a run of markers in one seek, once per pass.
- A `trim` that keeps the newest entries steps over all that it keeps.
