# The continuous backup and the standby at the peak

## Problem

At 40,000 saves/s on 15 machines, the default continuous backup of 0.8.0 copied 13,000 ([P305](bugs/P305-feed-readers-lag-at-the-peak.md)). A standby had never run there. The goals: both within 5 s at p99, also during a full backup; 120,000 saves/s after a pause of 60 s; no failed save; and a commit p99 at most a quarter higher.

## Method

The primary had 15 virtual four-core machines and the standby 9, each with 60 shards. Two machines sent `cedarleaf --viral-rate 5000`, rising to 40,000 saves/s within 30 s, without a preload. One 8-core machine ran the backup and the follower on one local directory. A probe sampled the newest change file ten times a second and the standby's positions five times, and emptied the files that the standby had passed. The lag is the age of those timestamps, so it is that of the oldest missing commit.

One machine could not answer these questions, since all stages share its cores and its disk:

| Run | Question |
|---|---|
| 1 | With one part for each shard and nothing else, how far behind are the two, and which stage limits them? |
| 2 | With the pipeline, what do rounds within a file and the order of a full backup's shards each gain? |
| 3 | On three busy nodes, does a full backup fail saves by delaying the store's drain? |
| 4 | Does the result meet the goals three times, and are both clusters equal afterward? |

## Roofline

A save is 2.37 KB in a change file, so the peak is 95 MB/s, and the goal for a catch-up 285 MB/s. Nothing is compressed. The rates are bytes per second of a thread's CPU time, from the profiles of runs 1 and 2.

| Stage | One thread, MB/s | Threads |
|---|---:|---|
| A leader decodes and merges a page from memory | 85 | 30 loops, each half busy |
| The client receives and parses it | 400 | Network threads |
| The backup encodes it without positions | 680 | 1 |
| Checksums and write | 390 | 3 |
| Sync | The disk was 10% busy at 285 MB/s | |
| The follower reads, verifies, parses and routes | 310 | 1 |
| The standby replays | 95 took a fifth of each loop, and one core of each node | 18 loops |

So no stage is short of CPU time at the peak. Run one after the other, the backup's three stages would reach 150 MB/s before any round trip.

## Run 1: more parts are not enough

The archive lagged by 4.7 to 6.0 s at p99, and the standby by 8.3 to 9.4 s. The commit p99 rose from 134 to 227 ms, and to 489 with a full backup, which read only 10 MiB/s. The catch-up reached 51,000 saves/s, and 2,788 saves failed during it.

- Every 2 s, all shards were asked for 3 MB at once. By the profile, that stalled each loop for about 70 ms.
- Those stalls counted as congestion, so about 60% of all pages were then delayed. The backup throttled itself.
- The follower read a file, applied it, and only then looked for the next. A backlog had files of 950 MB.

## The design

| Change | Why |
|---|---|
| One part for each shard: the largest divisor of the shard count up to 64 | The leader sends a page directly, so the bytes cross the network once. A position carries its part count, so old feeds need no change. A prime count above 64 gets one part with up to 64 reads in flight |
| Each part reads [intervals ahead](feed-prefetch.md), of about 270 KB for 60 parts | A page occupies a loop for 3 ms. The backup knows the durable timestamp, so no read needs a resolving round |
| One thread always takes the page of the part that is furthest behind, and collects the file in memory | A file can then end after any page, at 64 MiB. That bounds the follower's memory too |
| A busy feed is read every 0.2 s | A file is published when it is full, not at the next 2 s |
| Three files are written and confirmed at once, and published in order | The confirmation is a round on all shards, of 0.1 to 0.2 s |
| The follower waits for the next file and reads it during a replay | Neither stage waits for the other |

The [rules of the archive](archive-state.md) are unchanged. A file has nothing above the durable timestamp of its reads, an acknowledgment that starts after them confirms it, and only published files are acknowledged. Acknowledgments run one at a time. Otherwise an older one could raise the durable timestamp of a cluster that has returned to old disks.

Considered and not built:

- **A file's end from an estimate of the rate,** streaming into the file. An estimate is no bound, and an end in the future blocks the file if timestamps stall.
- **A file every second.** It doubles the files of a quiet cluster, and leaves a backlog's files unbounded.
- **One part for all shards.** Every byte would cross the network twice, and a loop would merge it.

A wrong assumption: the reader's first page has no upper bound, and the backup cuts it off at the durable timestamp. The prefetcher took the new position for a jump, and would have sent only such pages. It now keeps its interval.

## Run 2

This had the loops' [limit per turn](feed-prefetch.md) too, and one file in publication. Variants alternated in windows of 12 s, three each.

| A busy feed is read | Archive's lag p99, s | Standby's, s | Commit p99, ms |
|---|---|---|---|
| Every 2 s | 3.7 / 3.5 / 3.7 | 4.4 / 4.4 / 4.5 | 117 / 123 / 204 |
| **Every 0.2 s** | 2.7 / 1.5 / 1.5 | 4.2 / 3.3 / 3.1 | 117 / 110 / 170 |

The rounds were meant to lower the commit p99. That gain is within the noise, since the limit per turn does the same. They stay for the lag.

After a restart, the catch-up settled at 81,000 saves/s, although a read took only 15 ms. Collecting a file, confirming it and waiting for the previous one took 0.4 s in a row. So the confirmation moved to the publishing threads, of which there are now three.

A larger initial heap cut the backup's pauses in a local catch-up from 1.0 and 1.5 s to 0.3 s, but did not raise its rate. It would cost gigabytes on an idle cluster, and was left out.

## The full backup

Adjacent shards tend to have one leader, so the first eight were all read from two nodes. In run 2, alternately:

| Shards at once | MiB in 12 s | Commit p99, ms |
|---|---|---|
| 0 to 7 | 224 / 334 / 383 | 201 / 139 / 116 |
| **0, 8, 16 and so on** | 378 / 453 / 464 | 116 / 124 / 102 |

Run 3 had two clusters of three four-core nodes, without reserved cores. One refused a page while its write buffer filled faster than the other one drained, which [H195](bugs/H195-full-backup-at-the-peak-fails-saves.md) had proposed. Cells are the commit p99 in ms, for 20 s without and then with a full backup.

| Saves/s | Unchanged | With the refusal |
|---|---|---|
| 12,000 | 77, 146 | 79, 142 |
| 15,000 | 94, 123 | 83, 167 |
| 18,000 | 111, 197 | 94, 356 |
| 21,000 | 182, 453 | 148, 352 |
| 24,000 | 295, 799 | 492, 463 |
| 27,000 | 3,539, 909 | 840, and 114,624 failed saves |

The guess was wrong for these machines: no entry waited for the store, and the refusal hardly ever applied. It was committed and reverted ("Refuse a full backup's page while the store's drain is behind"). The pages took half a core of each node, and the loops waited for cores.

The [pacer of background work](background-pacing.md) would not help as it is. Its lowest rate is half the write rate, which is more than these backups read. Charging a page by its CPU time might, but a full backup must also end before a small disk expires its pin. That trade-off was not measured.

## Run 4

Three cycles in one run of 22.2 million saves, with no failed save. [The manual](../docs/standby.md#measurements) has the table. The full backups were separate commands, killed after 28 s, and the pause was a SIGSTOP. The workload verified on the primary. After a promotion, which took 2 s, checksums of all 4.1 million records, their log entries and all commits were equal on both clusters.

| Goal | Result |
|---|---|
| Within 5 s at p99 | Met in five of six windows. In one the standby had 5.8 s, while [leaders moved](bugs/H711-leader-moves-stall-the-archive.md) |
| The same during a full backup | Met three times: at most 2.0 and 2.8 s |
| 120,000 saves/s after the pause | **Missed:** 102,000, 106,000 and 101,000 on average. From its 8th to its 33rd second, 114,000, 120,000 and 107,000 |
| A commit p99 at most a quarter higher than during that cycle's pause | Steady: -17%, **+44%** and +9%. With a full backup: +21%, **+33%** and +12%. The two misses are in the cycle with those moves |

**What stands in the way of the catch-up.** Its first 5 s run at 26 to 58% of the goal, probably because the pause has timed out the reads in flight. After that a read took 10 to 15 ms, and only about 12 of 420 permitted were in flight. So the limit is in the command, or in one slow part, and not in the servers as a whole. No group of its threads was saturated, and its machine, shared with the follower and the tunnel, had two idle cores. The cause was not found. About 12% of the reads came from the store, which is [far slower](bugs/P700-catch-up-from-the-store.md) and serves all of a longer pause.

The standby caught up at 78,000 to 89,000 saves/s with its loops a third busy. It sends one batch at a time to each shard, and all shards wait for the slowest after each window.

## Compatibility

On one machine, a backup of 0.8.0 was killed under load, and this one continued its archive with a heap of 256 MiB. It did so once for a node of 0.8.0 with 12 shards, and once for a new node with 67. In both, 0.8.0 verified the archive, and its export equaled that of the cluster.

Not measured: an object store at the peak, a standby's first load under the peak, and an overloaded primary.
