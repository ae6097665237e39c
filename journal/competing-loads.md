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

| Load | Run 1 | Run 2 | Run 3 | Run 4 |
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

**Run 4 misses the goal of 100 ms in three cases.** Its clients wait 200 ms after a refusal, and the earlier ones 20 ms. Run 3 limits large staged commits to about 4 MiB at a time, which was kept: in run 2, saves had waited
up to 1 s in the loops' queues behind them. It also had a young generation of 128 MiB, which the machine's load kept from being judged, and which was not kept.

In run 2, G1 paused for up to 145 ms while open transactions piled up, since a fixed young generation of 512 MiB then survives whole. Beside the large scans
one node paused 90 times, for 1.5 of 8 s. So the collector was the first suspect.

## The three misses

The evidence was the collector's log, the stage metric, the event counters, and profiles of runs A and C. **The guess of young collections that copy
much live data was mostly wrong.**

| Cause | Evidence | Change |
|---|---|---|
| Page faults within pauses | A pause of 217 ms had 0.03 s of user time and 0.16 s of system time. The scenario's heap shrank to 53 MiB and grew again, unlike that of `node start` | The scenario's nodes get a fixed, touched heap. System time in pauses fell to 0.02 s or less |
| Bursts of large results | A result lost its charge once it was in a frame. In run B, 10 s of scans overflowed the 64 MiB queue to a peer: 132 dropped frames, 2,347 resent calls and 83 changes of leader. The p99 of the validation stage exceeded 1 s | `ResultPacer`, and a page of 3 MiB for every scan. Runs D and E dropped no frame beside the scans or the HTTP readers, and resent at most 3 calls |
| Copies on the loop | An HTTP read of 8 MiB made five arrays of that size, three of them on the loop, even if it was then refused. A scan took fresh native pages for its 24 MiB | Two arrays remain for a binary value, one of them on the loop and none for a refusal at the port. Pages are small |

The p99 in ms. Each column is **one run**, and the machine had up to 2.5 times as many runnable threads as cores, so only large differences mean anything. No save failed.

| Load | A: before | B: fixed heap | C: B, small pages, fewer copies | D: C, pacing | E: D again |
|---|---:|---:|---:|---:|---:|
| Load average | 47-58 | 37-58 | 42-52 | 34-49 | 55-66 |
| None | 35 | 13 | 11 | 19 | 44 |
| Staging keys of 4,000 bytes | 617 | 194 | 171 | 335 | 301 |
| Staging keys of 16 bytes | 160 | 73 | 104 | 152 | 166 |
| 800 staged notes of 1 MiB | 321 | 74 | 136 | 72 | 332 |
| 99 slow HTTP clients read 8 MiB | 1,006 | 1,864 | 191 | 172 | 343 |
| 48 clients scan 1,000 notes | 1,569 | 1,961 | 185 | 35 | 214 |
| 5,000 reads of 1 MiB | 117 | 146 | 149 | 271 | 207 |
| Scanned MB/s, from the page count | 280 | 270 | 570 | 280 | 250 |

B to E have the same code for staging, so those rows show the noise. A scan's request is unchanged, but it now returns 104 notes instead of about 840.

**Pacing is a trade-off.** It halves the throughput of scans from one loop, and beside them the p99 of the queue stage fell from 250 ms to 3 and 50 ms. The reads of 1 MiB
were slower in both paced runs, and took 79 and 161 ms in the two paced runs below. The rate of 256 MiB/s is the only one tried. It does not protect a slower link;
waiting for the connection's queue to drain would, and was not built. A refusal in place of the wait would fail every read whose own parts exceed the bound.

### Other collectors

| Collector | Load average | None | 4,000-byte keys | Staged notes | HTTP | Scans | Pauses |
|---|---|---:|---:|---:|---:|---:|---|
| Generational Shenandoah, on A's code and heap | 47-59 | 34 | 511 | 879 | 1,955 | 360 | 79 degenerated or full, up to 682 ms |
| The same on D's | 54-80 | 101 | 1,122 | 573 | 505 | 67 | 67 degenerated or full, up to 897 ms |
| G1 on D's, with an adaptive young generation, a goal of 25 ms and no class unloading | 50-83 | 76 | 352 | 312 | 672 | 94 | Up to 63 ms while staging, and one of 379 ms beside the HTTP readers |

With 1 GiB and two processors, Shenandoah does not keep up with large allocations. The adaptive G1 could not be judged at that load. The options stay as they were.

### What remains

**The goal is not shown to be met.** It needs a run on an idle machine, and these causes would remain there:

- Beside the HTTP readers, a node has a full collection of 110 to 170 ms about every 10 s. Before one, 883 of 1,024 regions were humongous, and 418 after it. Probably dead objects
  in the old generation still refer to those arrays, since there is no survivor space. Values and JSON bodies in pooled native memory would avoid them.
- While open transactions pile up, young collections take 20 to 120 ms and remarks 40 to 90 ms, on two threads. One run had a full collection of 211 ms.
- The scenario starts after 30 s of saves, so the staging code is cold: the compiler took 47% of the nodes' CPU in that case.
- Equal reads share one call, whose result the entry loop copies to all of their clients in one turn. Only the memory budget limits that.
