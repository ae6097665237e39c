# Saves beside expensive requests

## Problem

The [memory budget](memory-budget.md) kept nodes alive under floods of legal requests, but the latency of saves beside them was never shown. And a scan
with `limit` 1 cost one seek for each tombstone, long after its client had left.

## Scans

| Option | Verdict |
|---|---|
| Continue inside the node until one record is found | Never returns an empty page, but only the timeout bounds the work |
| End the page after 1,000 skipped keys | Chosen. The clients and the command continue past empty pages, so their callers see none |

A range check must cover its whole range. It runs in parts of 1,000 keys, which queue behind other loads, as one load for the garbage collector: otherwise
a tombstone could vanish between two parts. A worker drops a read or a part whose timeout has passed.

RocksDB's own deletion markers, which replace collected tombstones until a compaction, are skipped inside one seek and **are not counted**.

## Results

`faults scenario resource-limits`: three nodes with one loop and 1 GiB of heap, 500 saves/s, 10 s for each load. No save failed in any run, no node halted,
and every other request was served or `OVERLOADED`. Runs 1 to 3 predate the credits in admission. The 32 cores were shared, so the p99 in ms is an upper bound.

| Load | Run 1 | Run 2 | Run 3 | Final |
|---|---:|---:|---:|---:|
| Load average | about 30 | 27-41 | 46-89 | about 30 |
| None | 23 | 19 | 60 | 21 |
| Staging keys of 4,000 bytes | 459 | 252 | 430 | 718 |
| Staging keys of 16 bytes | 65 | 122 | 179 | 81 |
| 800 staged notes of 1 MiB commit together | 657 | 2,695 | 509 | 47 |
| 99 slow HTTP clients read 8 MiB | 877 | 187 | 659 | 253 |
| 48 clients scan 30 MB | 216 | 266 | 269 | 236 |
| 5,000 reads of 1 MiB | 213 | 130 | 85 | 97 |
| 64 clients scan 300,000 tombstones | 14 | 17 | 11 | 24 |
| 12,000 idle connections | 10 | 19 | 13 | 23 |

**The final run misses the goal of 100 ms in three cases.** Its clients wait 200 ms after a refusal, and the earlier ones 20 ms. Run 3 limits large staged commits to about 4 MiB at a time, which was kept: in run 2, saves had waited
up to 1 s in the loops' queues behind them. It also had a young generation of 128 MiB, which the machine's load kept from being judged, and which was not kept.

In run 2, G1 paused for up to 145 ms while open transactions piled up, since a fixed young generation of 512 MiB then survives whole. Beside the large scans
one node paused 90 times, for 1.5 of 8 s. So the collector is the first suspect on an idle machine.
