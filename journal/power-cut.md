# The restart of all nodes under load

## The questions for real machines

On 15 four-core servers at 40,000 saves/s, release 0.8.0 committed again 12 s after the nodes' start, reached 90% of the rate after 40 s, and failed saves for 65 s. The goal is 90% within 20 s, and no failed save after that. Three local nodes cannot show this, since it depends on uneven hosts and on the network's share of the cores.

1. Which of the start, the replay, the compiler, the empty caches and the backlog takes that time?
2. What does each of later shedding, more credits, a gate for the clients' backlog and a larger client limit gain?
3. The loops wait for a core for longer than they run. Does a lower priority for the compiler help?
4. Reserved cores put the compiler in the idle class, and inlining is deeper again. Does either lengthen the recovery?
5. Does the final build meet the goal, with a verified load?

## Method

`cedarleaf --viral-rate 5000` with a preload. In a *cut*, all nodes got SIGKILL, their files were synced and left the page cache, and they started 4 s later. So no unsynced write was lost, and clients saw their connections close. One cluster had several cuts in a row, and only the last run was verified. A backup began with the preload, so its full backup was empty, and its older files were truncated to save space. Six servers with 24 shards at 16,000 saves/s have the same load each as fifteen. A script sampled each thread's time every second. Times count from the nodes' start, and "90%" means three such seconds in a row.

## Where the time goes

Fifteen servers, the build before this work (87b29500), no backup, one cut. CPU is the mean node's, in percent of a core, of 400. The network's tunnel takes about 100.

| Seconds | What happens | Saves/s | Compilers | Loops | Store | Idle |
|---|---|---:|---:|---:|---:|---:|
| 0 to 4 | The JVM starts, and the node reads its log's index | 0 | 80 to 105 | 0 to 60 | 0 | 55 to 130 |
| 4 to 10 | Elections, and the replay of up to 30 s of log. The nodes refuse 55,000 to 130,000 requests a second | 0 | 85 to 125 | 80 to 90 | 0 to 25 | 40 to 70 |
| 10 to 18 | The last leaders serve, and followers replay | 5,000 to 37,000 | 100 to 110 | 105 to 115 | 40 to 45 | 25 to 35 |
| 18 to 47 | The rate is back, but 25,459 more saves fail | 39,000 to 44,000 | Falling from 105 to 15 | 85 to 95 | 35 to 40 | Rising from 30 to 100 |

- **The failures after 20 s were self-inflicted.** Nodes and clients kept shedding while cores were idle: [late-shedding.md](late-shedding.md).
- **The cores limit everything before that.** The compilers need about 25 core-seconds on each node, and the empty record index about a quarter of a core for seeks. The hosts differ by a factor of two, and on the slower half the loops ran for 0.8 of a core and waited for 1.1.
- **A continuous backup makes it much worse.** It added a tenth of a core for its reads and [an eighth for a bug](bugs/H762-collector-rescans-deleted-change-rows.md) in the garbage collector.
- **Leaders are uneven.** A former leader usually has the newest log, so it wins whatever the map prefers. One node led 8 to 12 groups in most cuts, against a mean of 4. Nodes that then lead nothing sometimes start their warm-up beside the recovery, for a few seconds.

## The JVM

The same cluster, one cut each.

| | First commit | 90% | Last failure | Failed after 20 s |
|---|---:|---:|---:|---:|
| Default | 11 s | 20 s | 47 s | 25,459 |
| An ahead-of-time cache with profiles, trained on each node under this load | 10 s | 18 s | 36 s | 21,967 |
| No optimizing compiler | 9 s | 20 s | Never ended | 96,738 in 53 s |

So even the best possible cache gains about as much as two cuts differ, and it is still [not shipped](warm-start.md#the-ahead-of-time-cache-again). The compiler's cost and its benefit cancel out until second 20.

## The clients' backlog

Fifteen other servers with a backup, seven cuts 48 s apart, with an early form of the late shedding. The backup never caught up between them, and each cut tended to be worse than the last. "Full gate" holds all of a shard's calls but 64 a second until one is served, where [H551's gate](bugs/H551-outage-backlog-enters-at-one-node.md) let new and old calls pass.

| Cut | Gate | Credits | Other | Refusals/s in seconds 4 to 8 | 90% | Failed | Of those after 20 s |
|---:|---|---|---|---:|---:|---:|---:|
| 1 | None | As before | | 225,000 | 33 s | 689,059 | 72,092 |
| 2 | None | Follow the wait | | 170,000 | 22 s | 660,140 | 39,908 |
| 3 | Full | The same | | 26,000 | 29 s | 745,705 | 113,282 |
| 4 | Full | Also grow by a constant | | 17,000 | 23 s | 565,484 | 18,255 |
| 5 | H551's | Follow the wait | | 155,000 | 29 s | 786,102 | 76,577 |
| 6 | Full | The same | 1,000,000 outstanding | 15,000 | 24 s | 836,184 | 96,756 |
| 7 | None | Also grow by a constant | Three nodes profiled | 170,000 | 33 s | 802,959 | 112,497 in 17 s |

H551's gate does not even lower the refusals. The full gate cuts them tenfold, and I had expected that to save 2 to 3 s, but no other figure shows it. **Both are within the noise, so the client has none.** The full gate was never on the main branch. One run cannot exclude a small gain.

**Wrong guess:** that the viral counter's node is the bottleneck, because clients bypass slow entry nodes and send it all hot reads. The refusals came from whichever hosts were slow.

## A lower priority for the compiler

Six servers with a backup, cuts 45 s apart. Failed saves after 20 s, in the order of the cuts: 32,984 by default, 0 with the optimizing compiler at nice 10, and 17,939 with the disk's threads too. Four cuts later, 138,288 by default and 109,484 with the compiler at nice 10. The drift is larger than the difference, so it was not built.

## Reserved cores

Six servers with a backup, nine cuts 60 s apart in a shuffled order, with the late shedding and the placement of 5fb0d241. Each cell lists three cuts, the earliest first.

| | 90% after, s | Last failure, s | Failed after 20 s | Leaders moved in 37 s |
|---|---|---|---|---|
| Cores reserved | 21, 50, 44 | 15, 55, 37 | 0; 135,448; 64,370 | 62, 55, 57 |
| The same, with inlining at most 7 deep | 45, 42, 44 | 47, 45, 46 | 71,509; 47,578; 86,637 | 64, 62, 60 |
| **No cores reserved** | 25, 23, 27 | 19, 25, 39 | 0; 7,667; 14,038 | 27, 30, 23 |

The depth of inlining makes no difference. The reservation does: [H763](bugs/H763-reserved-cores-starve-the-compiler.md). The last row switched it off by telling the JVM of five processors, which also raises the frame budget by a quarter.

Even that row has more moves than its 24 shards, where the earlier placement made 6 to 8. Each new leader starts with loads from the store. Whether those moves help or harm was not measured.

## The result

Fifteen servers at 40,000 saves/s with a continuous backup, at 4fba2deb. One run had three cuts, 65 s apart. Its 6.8 million commits verified.

| Cut | First commit | 90% | Last failure | Failed after 20 s |
|---:|---:|---:|---:|---:|
| 1 | 7 s | 17 s | 29 s | 19,268 |
| 2 | 9 s | 20 s | 36 s | 27,768 |
| 3 | 8 s | 24 s | 35 s | 17,448 |

**The goal is missed:** 90% came in time in two of three cuts, and saves failed after that in all three. The figures of 0.8.0 are from other hosts and a real power loss, and the build before this work did about as well on other hosts *without* a backup. So these runs do not isolate a gain.

The late failures now come in bursts of 2 to 5 s, each from one node. At the start of three of the four bursts that I examined, that node held 50 to 73 MiB of requests, and it served the viral counter's reads. That fits [a loop's limit of 49,152 waiting requests](bugs/H760-client-limit-holds-no-stall.md), after which the loop counts as overloaded and drops its backlog. The limit is now twice that, **which is not measured.** The fourth burst came from a host with a steal of 0.4 cores, just after it had gained four leaders.

## What stands in the way

| Cost | Measured | Untried |
|---|---|---|
| The JVM's start and the log's index | 3 to 6 s | The ahead-of-time cache, for 1 to 2 s |
| The replay | Until second 10 to 14 | A flush every 10 s instead of 30, at the price of more compaction |
| Refusals that clients retry meanwhile | 100,000 to 275,000 a second | The full gate again, now that the client holds four times as much |
| The compiler | 0.7 to 1.1 cores until second 22 | Nothing in JDK 25 |
| Moves of leaders between cold nodes | 43 to 57 in 37 s | No move while both nodes are in slow start |
