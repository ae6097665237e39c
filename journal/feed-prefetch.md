# Reading a feed at the peak rate

## Problem

At 40,000 saves/s on 15 machines, one consumer of release 0.8.0 read 2,400 saves/s ([P305](bugs/P305-feed-readers-lag-at-the-peak.md)). With the [cache and the larger pages](change-feed.md#at-the-peak-rate), it read 9,000 to 13,000. A page's position came from the page before it, so a reader got one page per round trip: 3.3 MB in 130 ms.

The question for real machines was: does one consumer of one part stay within 1 s at p99, what does it cost the commits, and how fast does it catch up from 60 s behind? One machine cannot say, since its nodes share their cores and have no network between them.

## The roofline

A save is 2.35 KB in a page, so the peak is 94 MB/s, and a catch-up at 120,000 saves/s is 282 MB/s.

| Resource | At 94 MB/s | At 282 MB/s | Available |
|---|---|---|---|
| Bytes in flight, at 130 to 300 ms a page | 12 to 28 MB | 37 to 85 MB | One page of 4 MiB, before this change |
| One node that merges every page, at about 5 ms per MB | Half of a loop, and 188 MB/s of its network | 1.4 loops | A loop that the saves keep busy |
| All 15 nodes, from memory | 0.1 core of each for its loops, and 19 MB/s | | 0.9 idle cores of each |
| All 15 nodes, from the store, at 400 µs a save | 1.1 cores of each | 3.2 | The same |

So a consumer that keeps up needs several pages in flight, and their merging spread over the nodes. The last row was measured only afterward, and rules out 120,000 saves/s on these machines.

The least lag is that of the resolved timestamp, plus a poll, plus a page. The best pages at the peak had 0.2 to 0.3 s.

## Options

| Option | Verdict |
|---|---|
| Larger pages | 64 MiB would be needed, with a second of latency each |
| The node reads ahead and streams | State on one node for each consumer, and all bytes through it. HTTP has no such stream |
| The client reads each shard's part and merges | Half of the network traffic. But both clients would merge transactions and compute positions with their checksums. Not built |
| More parts by default | The application would need several consumers, and would lose whole transactions |
| **The client reads intervals of commit time in parallel** | Chosen. The merge stays in one place, a request has no state, and any node can serve it |

A page suggests the length of the next interval, so the estimate is written once. An interval aims at half of the page's limit, since the rest of one that overflows costs another round trip. It never exceeds that limit, which bounds a reader's memory; a larger transaction takes a plain read. One rule covers gaps, bursts and a wrong estimate: the reader always has reads for the earliest intervals, and drops the latest to make room.

Intervals need no resolving round. A busy reader polls for the resolved timestamp beside them, ten times a second. With the poll inside a page's read, the lag would have had two page latencies more. An idle feed keeps the plain read, which asks only the shards that have changes. So does a consumer that takes longer for a page than a read does ([H1070](bugs/H1070-read-ahead-starves-a-slow-consumer.md)); the runs below precede that rule.

## Runs

Each row is one cluster of 15 virtual four-core servers with 60 shards, at 40,000 `cedarleaf` saves/s with a viral counter and a million users. One Java consumer of one part ran on a further machine. The network is a tunnel that takes a core of each server, and most runs had one or two hosts that withheld over a core. The hosts differ between the rows, so small differences mean nothing. Windows last 12 to 50 s. The lag is from a commit's timestamp to its page's delivery.

| Design | Live: lag p50 / p99, s | Commit p99, ms: without a reader / with one | From 60 s behind: saves/s, commit p99 |
|---|---|---|---|
| 0. One page in flight: the earlier client, on the servers of row 3 | Grows. It read 8,900, 11,300 and 12,700 saves/s | 98, 135 / 116, 106, 97 | |
| 1. Intervals | 12 / 13 on cold nodes; later 0.7 / 2.9 with half the page size | 99, 117 / 283, 133 | 35,000, 248 ms |
| 2. No gate, and 128 KiB of work per turn | 8.5 / 10.6 on cold nodes; later 0.47 / 1.3 with half the page size | 151 / 1,892 with **740 failed saves**, 139 | 38,000, 713 ms |
| 3. Less work under load, and fewer reads when they wait | 1.65 / 2.7, 0.52 / 1.6, 0.57 / 1.9 | 98, 135 / 157, 127, 117 | 29,000, 178 ms |
| 4. Only store reads yield early; resends join | 0.37 / 1.2, in one window of 15 s | Not measured | Not measured |

Each consumer of rows 1 to 3 began 3 to 7 s behind, and the first window of row 3 includes its catch-up. Row 3's windows without a reader still had an active feed. Row 4 is today's code; its run was cut short when the machines' budget ended, and 196 saves failed in its first 3 s, on new nodes at 8,000 saves/s. The workload's verification passed on the servers of row 3. No run on these machines completed a comparison of the feed with the data.

### 1. The gate turned bursts into an oscillation

An undelayed page took 55 ms on its node, but half of the pages waited for `BulkReadGate`. When the oldest read of the window arrived, the reader sent 32 new ones at once. The loops then stalled, by the profile for tens of milliseconds each, and counted as congested. Any congested leader made every node hold its pages, and they were released together again.

A wrong guess was garbage collection: the next run's pauses took 9 to 42 ms, about every 20 s.

### 2. Turns do not grow with the load

`BulkWorkQueue` gives pages a fixed amount of each turn, and the merge can stop after any transaction. The guess was that a busy loop has long turns, and so does less for pages by itself. But the busiest loop still had 475 turns a second, which permitted 60 MB/s. It led ten shards, among them the viral counter, and so also got a sixth of the merges. Saves failed while the feed's code was still being compiled and a host withheld 1.8 cores.

### 3. Slowing everything slows the consumer that costs least

The amount now halved for each 6 points of load above 35. No save failed beside a catch-up, but deliveries had gaps of up to 750 ms. That is probably how long a busy loop now needed to merge one page, while the pages behind it waited. A consumer that keeps up costs only a tenth of a core per node, and delaying it makes its reads dearer. So row 4 slows store reads from a load of 35 on, and everything else only near congestion.

`BackgroundPacer` was not used. Its least speed is half of the node's write rate, which is more than the busiest loop of row 2 could afford.

### The catch-up

Six readers took turns for 17 s each on the servers of row 3, all over 200 s behind. The first ran before the load, and the next two as it stepped to the peak. All but the first lowered their interval by at most a quarter per page; that showed no gain, and was not kept.

| Reads at once, page limit | Fewer reads after a wait of | Saves/s | Page p50 / p99, ms | Commit p99, ms | Failed saves |
|---|---|---:|---|---:|---:|
| 32, 4 MiB, without saves | 300 ms | 77,000 | 254 / 630 | | |
| 32, 4 MiB | Never | 27,000 | 651 / 1,859 | 1,352 | 2,399 |
| 128, 1 MiB | Never | 15,000 | 627 / 1,995 | Over 1% failed | 7,514 |
| 64, 4 MiB | Never | 51,000 | 471 / 1,498 | 424 | 0 |
| 64, 2 MiB | 600 ms | 33,000 | 433 / 1,167 | 391 | 0 |
| 32, 4 MiB (the default) | 300 ms | 36,000 | 358 / 951 | 291 | 0 |

The shards ran 20 to 30% more store reads than the pages needed. A call is resent after 400 ms, and each copy was loaded again, so a resend now joins its load. Small pages are dear: by these rows, a store read costs about 0.5 ms besides 100 µs for each save.

Two changes were made by reading, and not measured by themselves. A loop loads the change rows of up to 32 pages in one task, since 120,000 saves/s need 300 such loads a second on each node, and each had taken a turn and a batch of writes. And a search of the ring skips blocks of 256 rows, where it had scanned the whole lag for each call.

### Other readers

On the servers of row 2, `feed read --follow` kept up, at 0.43 / 1.9 s. It formats a page on several threads; with one, in row 1, it printed 29,000 saves/s. The TypeScript client read 27,000 and 19,000 saves/s with three quarters of its one core, and the commit p99 rose to 330 ms, probably because its three endpoints merged and formatted every page.

### On one machine

Three nodes took 2,500 saves/s for 90 s, with a pause of the consumer, a kill of one node and a pause of another, at a load average of about 90. The Java consumer's 222,115 saves equaled the cluster's counters and a seventh of its notes. Afterward, `feed read` and the TypeScript client returned the same IDs in the same order. 2,918 saves failed in that run, and no run without a consumer was made beside it.

That check missed W790, which an independent tester, a model, found: the TypeScript consumer had not run during the faults, and its model test has no poll that outlasts the busy period.

With a round trip of 60 ms between three idle nodes, `feed read` delivered notes of 60 KB at 128 MB/s in one run, against 2.7 MB/s with release 0.8.0.

## What stands in the way

- **The p99 of 1 s was missed.** In row 4, three consecutive gaps of 0.3 to 0.4 s raised the lag to 1.3 s, while the mean page took 71 ms on its node. The cause was not found. Every page and poll waits for the slowest of 60 leaders, and the resolved timestamp for the slowest intent.
- **A reader that has left the ring hardly gains on the peak** (P700). Without saves, 77,000 saves/s from the store took two cores of each server: 150 µs a save on the store's threads, 80 on the loops and 85 in the tunnel, among others. The peak leaves 0.9 cores. Each save needs three change rows and two point reads. Small values within the change row would save one of those reads, at the price of a new format. A larger ring, or one on the followers too, would keep more readers out of the store, since a new leader starts without one.
- **The merges follow the leaders,** so a node with many of them gets the most. An even choice among the leading nodes would have taken a quarter of the feed's work from the busiest loop of row 2, by the profile. Not built.
- **A feed's snapshot** still has one page in flight.
