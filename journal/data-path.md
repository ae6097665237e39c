# The data path as a whole

## Problem

The goal is 40,000 `cedarleaf` saves/s on three nodes of six cores, at 220 µs, 5 KB allocated and 10 KB written per save. On a busy
machine, 4b2d922 reached 26,800 of an offered 30,000, at 436 µs, 75 KB and 19 KB, and 18,300 with a node down. No part dominated its profile.

Each design has its own entry, with what it gained alone:

| Area | Entries |
|---|---|
| Encoding | [Shard entries](shard-entries.md), [calls](call-encoding.md), [frames](frame-records.md) |
| Storage | [Record index](record-index.md), [write path](write-path.md), [values written once](values-written-once.md), [log writer](log-writer.md) |
| Protocol | [Watermarks](watermarks.md), [read ceiling](read-ceiling.md), [home shard](home-shard.md) |
| Scheduling | [Turn pacing](turn-pacing.md), [fast failover](fast-failover.md) |

## Choosing the defaults

`tools/benchmark/headline` on an idle machine at 40,000 saves/s, with shortened phases and a pre-touched heap of 6 GiB. Each row is one
run, so small differences mean nothing.

| Commit | Collector | Loops | Commit p50 / p99, ms | CPU per save, µs | With a node down |
|---|---|---:|---|---:|---|
| 2d8f95e | G1 | 3 | p99 291 | 293 | 39,700/s at p99 133 ms |
| 2d8f95e | ZGC | 3 | | 289 | |
| 2d8f95e | ZGC | 4 | | 361 | |
| About 43e44be | G1 | 4 | 23 / 103 | 314 | Saves failed |
| About 43e44be | G1 | 3, without turn pacing | 11.8 / 63 | 280 | Saves failed |
| About 43e44be | ZGC | | Saves failed | | Saves failed |
| About 43e44be | Shenandoah | | Saves failed; the host withheld CPU | | Saves failed |

The default is one loop per two cores, and stays G1. The run with G1 and four loops allocated 11.7 KB and wrote 9.8 KB per save, and
its longest pause was 19 ms.

## The first full comparison

In two runs each, aa8d444 completed 36,000 to 38,000 saves/s and failed 0.42 million, and 4b2d922 32,000 to 33,000 and 1.5 to 1.7 million. Three of each were planned. The third of 4b2d922
ended when no node served the metadata group at the leader lookup, and the machine failed during the third of aa8d444.

The short runs had been too optimistic. With full phases and the default heap, saves failed with all nodes up, and each wrote 14 KB instead of
9.8. The nodes kept only 10 to 11 of 18 cores busy and the median was 19 ms, which suggests stalls and not a lack of CPU. Three results are
worse than at 4b2d922 and unexplained: disk use (1.5 times), a gap of 5.4 s in one run, and the generator's lag (28 to 57 ms against 6 to 12).

## After that comparison

The cliff of the blob collector, the bursts of drains, the fixed delays and the pauses each have an entry: [blob collector](blob-collector.md),
[background I/O](background-io.md), [log writer](log-writer.md), [value cache](value-cache.md), [reused memory](reused-memory.md), and
[where a save waits](save-latency.md). Then came [a core for each loop](core-reservation.md), [the loops' cost](loop-cost.md) and [the store's](storage-cpu.md).
[The roofline](roofline.md) lists what remains.
