# Which shard is a save's home

## Problem

A save writes a note, a counter and a log on three shards. The two that are not its home hold intents, and a read that meets an intent needs that intent's home. With the home on the note's shard, the viral counter holds intents of every shard, so any shard's failure can block its readers. With the home on the counter's shard it holds none, but that shard coordinates all of its saves.

## Decision

The default stays the shard of the first write, and **an application with a viral counter should put the home on the counter's shard** if the counter's readers matter. It won on viral counter reads, healthy or not, and cost no commit latency at the median.

It is not the default for three reasons:

- The client cannot know which key is hot.
- It moves the dependency to the note. A user's note can then be blocked by the shard of an unrelated counter.
- It concentrates work, and no run here was fast enough to find where that limits throughput.

The choice is only the transaction ID: see [choosing the home shard](../docs/java-client.md#choosing-the-home-shard), and `workload run --home-on-counter`.

Clients have since learned to make this choice by themselves, on a hint from the server: see [viral-reads.md](viral-reads.md).

## Method

As in [parallel-commit.md](parallel-commit.md#method), in the same alternating series, with `tools/tradeoffs/run simulated|processes note|counter SEED`. Both sides use the flip. Each cell lists all three runs, times are in milliseconds, and a failed request counts as ∞. With `counter`, every save has its home on its own counter's shard, viral or not.

## Simulation

4,000 saves/s, with one-way delays of exactly 1 ms.

| | Home on the note's shard | Home on the counter's shard |
|---|---|---|
| Commit p50 | 9.1 / 9.1 / 9.1 | 9.1 / 9.1 / 9.1 |
| Commit p99 | 9.7 / 9.6 / 9.6 | 9.5 / 9.5 / 9.5 |
| Slowest commit | 10.2 / 10 / 10.1 | 15.9 / 15.9 / 15.8 |
| Read p50 | 7.2 / 7.2 / 7.2 | 7.0 / 7.0 / 7.0 |
| Read p99 | 14.9 / 14.9 / 15.1 | 9.7 / 9.7 / 9.7 |
| Viral counter read p50 | 10.5 / 10.5 / 10.5 | 6.7 / 6.7 / 6.7 |
| Viral counter read p99 | 13.8 / 13.9 / 13.9 | 7.6 / 7.6 / 7.6 |
| Log entries per save | 3.80 / 3.79 / 3.78 | 3.69 / 3.68 / 3.68 |
| Frames per save | 20.32 / 20.53 / 20.40 | 19.78 / 20.08 / 20.05 |
| Simulator CPU per save, µs | 621 / 640 / 622 | 588 / 497 / 504 |
| Leaders killed: longest commit gap on a shard | 697 / 718 / 718 | 700 / 751 / 778 |
| Leaders killed: commit p99 | 593 / 563 / 597 | 600 / 595 / 652 |
| Leaders killed: commit gap on the viral counter | 14 / 18 / 27 | 16 / 20 / 15 |
| Leaders killed: slowest viral counter read | 614 / 545 / 665 | 8.1 / 8.1 / 8.0 |
| No majority: commit gap on the viral counter | 38 / 35 / 38 | 40 / 36 / 27 |
| No majority: commits that failed, % | 1.0 / 1.1 / 0 | 0 / 0 / 0 |
| No majority: viral counter read p50 | 1,638 / 1,613 / 1,563 | 6.7 / 6.8 / 6.7 |
| No majority: viral counter reads that failed, % | 1.5 / 1.3 / 0 | 0 / 0 / 0 |
| No majority: `allow_stale` read p50 | 261 / 262 / 262 | 6.7 / 6.8 / 6.7 |
| No majority: greatest staleness | 2,802 / 2,797 / 2,796 | 0 / 0 / 0 |
| No majority: p99 of all reads | ∞ / ∞ / 2,973 | 9.8 / 9.7 / 9.5 |
| No majority: slowest of all reads | ∞ / ∞ / 3,066 | 3,048 / 3,011 / 2,949 |
| Viral shard's leader killed: commit gap on the counter | 676 / 686 / 527 | 742 / 796 / 632 |
| Viral shard's leader killed: commit p99 | 635 / 663 / 580 | 635 / 728 / 610 |

- **Healthy.** A read of the viral counter no longer asks other shards about intents. That saves 3.8 ms at the median, and a third of the p99 of all reads. The slowest commit rose from 10 to 16 ms; the cause was not examined.
- **A home shard's leader killed.** With the home on the note's shard, viral counter reads stalled for the election in every run. With the home on the counter's shard they did not notice. Commit gaps are those of an election on both sides.
- **A home shard without a majority.** One stranded intent blocks every strict read of the viral counter until that shard returns. `allow_stale` reads answer after 250 ms, with a snapshot from the start of the outage. In two runs, about 1% of the commits on healthy shards were also refused as `OVERLOADED`. With the home on the counter's shard, none of this happened.
- **The dependency moves.** Fewer than 1% of reads on healthy shards still waited out the outage with the home on the counter's shard. Their notes or logs can hold intents whose home is another counter's shard. That blocks single users instead of every reader.
- **The viral shard's own leader killed.** The counter is unavailable for one election on both sides.

## Processes

200 saves/s on an overloaded machine. The latencies and CPU times follow the machine's load and do not rank the sides. The rows without a majority agree with the simulation.

The second series, on a less busy machine:

| | Home on the note's shard | Home on the counter's shard |
|---|---|---|
| Load average | 27 / 70 / 82 | 62 / 100 / 35 |
| Proxy round trip p50 | 2.5 / 2.5 / 2.6 | 2.5 / 2.5 / 2.6 |
| Commit p50 | 15.9 / 20 / 19.8 | 18.6 / 19.8 / 14.9 |
| Commit p99 | 22 / 42 / 30 | 31 / 41 / 20 |
| Read p50 | 10.4 / 13.8 / 12.9 | 12.6 / 13.3 / 10.1 |
| Read p99 | 22 / 34 / 27 | 25 / 32 / 16.4 |
| Viral counter read p50 | 10.5 / 14.4 / 13.0 | 12.0 / 12.9 / 9.8 |
| Viral counter read p99 | 25 / 40 / 27 | 22 / 32 / 13.6 |
| Log entries per save | 5.83 / 5.73 / 5.83 | 5.81 / 5.69 / 5.80 |
| Node CPU per save, ms | 17.9 / 15.5 / 19.0 | 16.1 / 15.5 / 17.0 |
| Busiest node's share of CPU, % | 21 / 22 / 21 | 22 / 22 / 22 |
| Leaders killed: longest commit gap on a shard | 851 / 868 / 825 | 965 / 734 / 957 |
| Leaders killed: commit p99 | 506 / 532 / 596 | 581 / 539 / 543 |
| Leaders killed: commit gap on the viral counter | 195 / 339 / 225 | 201 / 222 / 181 |
| Leaders killed: slowest viral counter read | 557 / 31 / 31 | 28 / 47 / 18.3 |
| No majority: commit gap on the viral counter | 501 / 679 / 731 | 363 / 687 / 486 |
| No majority: commits that failed, % | 0 / 0 / 0 | 0 / 0 / 0 |
| No majority: viral counter read p50 | 6,609 / 6,879 / 7,170 | 12.2 / 12.3 / 10.1 |
| No majority: viral counter reads that failed, % | 0 / 0 / 0 | 0 / 0 / 0 |
| No majority: `allow_stale` read p50 | 261 / 266 / 263 | 12.5 / 12.5 / 10.9 |
| No majority: greatest staleness | 4,374 / 4,289 / 4,508 | 0 / 0 / 0 |

The first series, whose first run on the left was overloaded outright:

| | Home on the note's shard | Home on the counter's shard |
|---|---|---|
| Load average | 114 / 65 / 111 | 83 / 86 / 102 |
| Proxy round trip p50 | 3.5 / 2.6 / 3 | 2.7 / 3.4 / 2.5 |
| Commit p50 | 349 / 37 / 176 | 34 / 68 / 60 |
| Commit p99 | ∞ / 87 / 310 | 101 / 159 / 206 |
| Read p50 | 287 / 24 / 123 | 22 / 41 / 39 |
| Read p99 | ∞ / 84 / 341 | 68 / 124 / 147 |
| Viral counter read p50 | 496 / 29 / 187 | 22 / 41 / 42 |
| Viral counter read p99 | ∞ / 90 / 387 | 66 / 122 / 153 |
| Log entries per save | 4.70 / 5.66 / 5.10 | 5.69 / 5.50 / 5.55 |
| Node CPU per save, ms | 7.3 / 14.0 / 8.7 | 13.9 / 12.3 / 12.0 |
| Leaders killed: longest commit gap on a shard | 2,340 / 1,013 / 1,243 | 1,040 / 873 / 837 |
| Leaders killed: commit p99 | ∞ / 560 / 1,112 | 688 / 755 / 610 |
| Leaders killed: commit gap on the viral counter | 716 / 222 / 243 | 182 / 218 / 281 |
| Leaders killed: slowest viral counter read | ∞ / 530 / 288 | 89 / 77 / 91 |
| No majority: commit gap on the viral counter | 4,825 / 579 / 422 | 521 / 700 / 527 |
| No majority: commits that failed, % | 66.8 / 0 / 0 | 0 / 0 / 0 |
| No majority: viral counter read p50 | ∞ / ∞ / ∞ | 12.2 / 32 / 19.1 |
| No majority: viral counter reads that failed, % | 100.0 / 78.9 / 99.6 | 0 / 0 / 0 |
| No majority: `allow_stale` read p50 | ∞ / 273 / 272 | 12.5 / 27 / 19.1 |
| No majority: greatest staleness | 6,406 / 4,454 / 4,814 | 0 / 0 / 0 |

In the first series the outage, with the restart, outlasted the client's 10 s timeout, so blocked reads failed instead of finishing late. At this rate the viral counter gets 25 saves a second, so its commit gaps are mostly idle time.

## What concentration costs

**This is arithmetic, not a measurement.** The viral shard becomes the home of about 14% of all saves instead of 1.7%. At 40,000 saves/s:

- It coordinates about 5,600 commits a second instead of 670, on one event loop.
- It keeps eight times the average number of final records, for as long as outcomes are retained.
- Each viral save still gives it two commands: the flip and the removal of the participant list, instead of a validation and a resolution. It handles eight calls and replies with other shards instead of four, and no settle requests for the counter.
- The bodies of those notes, about 10 MB/s, pass through its leader on the way to their own shards. Every note crosses the network once more than with the home on its own shard.
