# Where the time goes on sixty machines

## Questions

One machine cannot answer these, because its packets are cheap and its processes share one disk and one scheduler. Each was written down before its cluster was started.

1. On Cedarleaf's layout at 40,000 saves/s, how far is a save from the hardware's limit, in which phase, and on which machines?
2. Which resource is the limit after the loss of a zone, at the highest rate, and with 50,000 adds/s on the viral counter?
3. Which wait is the largest? Variants alternate on the same machines: no frame delay, fixed delays, loops that poll, and scheduling priorities.
4. Does a limit of the frame delay that follows the links' message rate beat the present one, on sixty machines and on nine with one down?
5. The release, with default settings: the table again, and the goals of [growth.md](growth.md) on 9, 27, 60 and 81 machines.

## Method

Sixty virtual machines with four cores in three zones, 60 shards of three replicas, and default settings. Ten further machines run `cedarleaf --viral-rate 5000` on 2 million preloaded notes.
The hosts are shared and differ in speed, and the network is a tunnel whose processes run on the machines' own cores. [`tools/growth/machines`](../tools/growth/machines) repeats the table:
`create-build`, then `start-server` on each server, `run-generator` on each generator, and `print_breakdown.py` on their collected output.

| Source | Gives |
|---|---|
| The generators | The latency of all commits, from their intended send time. They verify every note, log, counter and read |
| `FloorChain`, 200 a second beside the load | The *floor:* the protocol's four round trips and two syncs, nested as in a commit, through four random machines and with no other work |
| `LatencyProbe`, 200 saves a second beside the load | Each save's [trace](../docs/monitoring.md#slow-commits), whose phases add up to its latency |
| `sample_machine.py`, every 5 s | Each thread's `schedstat`, `/proc/stat`, `/proc/diskstats` and the node's metrics. Percentiles of those are interpolated within buckets |

The floor is an estimate, not a bound. A real commit waits for the slower of two participants, but only for the faster of two followers, and its leaders avoid starved hosts.

## The table: 40,000 saves a second

One run of 70 s, on 302760b8 with the prototypes' switches off. 39,996 saves/s committed, none failed, and the run verified.

### Beside the limit

| ms | p50 | p99 |
|---|---:|---:|
| **Commit, measured** | **24.7** | **83** |
| **The limit:** the floor, at the same time | **14.4** | **53** |
| Ratio | 1.7 | 1.6 |
| The floor's two syncs | 1.1 | 9.6 |
| The floor before the load began, 12 s | 13.3 | 45 |
| A traced commit before the load began | 16.1 | 91 |
| Read of a note, measured | 17.6 | 58 |
| Its limit: two round trips, to the leader and the oracle, so half of the floor without syncs | 6.6 | Not measured |

| Throughput limit | Counted as | Saves/s |
|---|---|---:|
| CPU, the least work | 240 cores / [63 µs](roofline.md#measured-parts) | 3,800,000 |
| Disks | 60 x [260 MB/s](save-latency.md#the-machines-floor) / 12.8 KB written per save. That rate is another machine's, and hosts are shared | 1,200,000 |
| CPU, at the cost of the highest rate below | 240 cores / (289 µs in the node + 200 µs in the tunnel) | 490,000 |
| Measured without a failed save | [Below](#the-limits) | 200,000 |

### By phase

The columns for requests are means over the traced commits from p45 to p55, and over the slowest 1%, so each adds up. The columns for machines rank the nodes by their own p50, or their own p99, of the stage.
*The long tail* is the step from the 90% machine to the last.

| Phase, ms | Limit | Typical request | Slowest 1% | p50: median machine | 90% | Last | p99: median machine | 90% | Last |
|---|---:|---:|---:|---:|---:|---:|---:|---:|---:|
| Client to entry node and back, with `port` and `reply` | 3.3 | 6.2 | 26.8 | | | | | | |
| Of that, `port` | | | | 0.01 | 0.01 | 0.02 | 0.13 | 0.18 | 0.29 |
| Of that, `reply` | | | | 0.24 | 0.38 | 1.2 | 2.9 | 5.1 | 10 |
| `queue` | 0 | 0.25 | 1.0 | 0.10 | 0.18 | 0.29 | 1.9 | 4.0 | 12 |
| `admission` | 0 | 0.00 | 0.1 | 0.01 | 0.01 | 0.01 | 0.02 | 0.02 | 10 |
| Forwarding to the home's leader | 0 | 0.04 | 3.8 | | | | | | |
| `validation` | 7.2 | 10.3 | 45.5 | 9.1 | 10.9 | 24 | 46 | 49 | 90 |
| `home`, which is all the wait for the timestamp | 0 | 2.6 | 6.8 | 1.2 | 3.2 | 6.1 | 23 | 36 | 41 |
| `replication` | 3.9 | 4.5 | 12.5 | 3.9 | 5.3 | 11.5 | 15 | 29 | 49 |
| `sync`, within `validation` and `replication` | 0.6 | | | 1.1 | 1.5 | 4.5 | 6.9 | 13 | 25 |
| **Commit** | **14.4** | **23.9** | **96.5** | | | | | | |
| Commit, from its arrival on a node | 11.1 | | | 18.3 | 21.8 | 46 | 60 | 83 | 190 |
| Read, from its arrival on a node | 3.3 | | | 13.8 | 19.0 | 31 | 47 | 68 | 138 |

### What the machines did

Shares of a machine's four cores. *The first 90%* is the mean of 54 machines; the others are the six with the highest commit p99, among those with at least ten commits a second.

| | The first 90% | Last | 2nd | 3rd | 4th | 5th | 6th |
|---|---:|---:|---:|---:|---:|---:|---:|
| Commit p99 on the node, ms | 61 | 190 | 122 | 86 | 83 | 81 | 80 |
| Commits a second | 706 | 16 | 118 | 379 | 959 | 612 | 590 |
| **Computing:** the loop, with its system calls | 9.5% | 5.5% | 5.5% | 6.3% | 11% | 9.8% | 11% |
| The client port, the store and the compiler | 4.8% | 4.3% | 3.3% | 2.8% | 5.5% | 5.5% | 6.3% |
| **Sending:** the tunnel and kernel threads | 27% | 12% | 13% | 16% | 30% | 27% | 28% |
| Soft interrupts, which those rows include | 5.5% | 2.8% | 2.8% | 3.5% | 6.0% | 5.5% | 5.5% |
| **On disk:** the log thread's CPU time | 4.8% | 3.8% | 4.0% | 4.0% | 4.5% | 4.3% | 4.3% |
| I/O wait | 4.5% | 3.5% | 3.8% | 4.0% | 4.0% | 4.0% | 3.3% |
| **Waiting** for the host: steal | 9.5% | **28%** | **17%** | 12% | 9.5% | **17%** | **18%** |
| **Waiting** for peers and clients: idle | 41% | 42% | 55% | 56% | 36% | 34% | 31% |
| Time for which the disk is busy | 43% | 39% | 34% | 35% | 43% | 43% | 39% |
| The loop's time: running | 38% | 22% | 22% | 25% | 43% | 39% | 45% |
| In the run queue | 18% | 6% | 6% | 9% | 22% | 20% | 23% |
| Asleep, until a packet or sync arrives | 44% | 72% | 72% | 66% | 35% | 41% | 32% |
| Threads of the tunnel and the kernel in the run queue, mean | 1.4 | 0.6 | 0.7 | 0.8 | 1.7 | 1.7 | 2.1 |
| A message's wait for its frame, mean ms | 0.4 | 4.0 | 2.0 | 0.2 | 0.3 | 0.2 | 0.2 |
| Found slow during the run | 0.16 times a minute | Yes | Yes | Yes | No | No | No |

**The machines mostly wait, and sending costs twice as much as computing.** Of a typical commit's 24 ms, 13 are the four bare round trips, 2.1 the syncs, 2.6 the timestamp, and at most 1.5 the frame delay.
The remaining 5 are the slower of two validations, the client's batch delay and threads, and the loops' turns and run queues. No single one of those was measured.

### Why the last were last

- **A slower machine.** Over 52 machines, the p99 correlates with steal (r = 0.69) and not with the commit rate (r = -0.22). So does the floor through a machine, which runs none of our code (r = 0.82).
  Five of the last six had more steal than the mean. The last three were found slow and gave up their shards, so their figures are from the seconds before that.
- **Waiting for others** makes the slowest requests: `validation` is 47% of their time, and the client's leg 28%. Six nodes held the longest stage of 59 of the slowest 140. Three of them had a steal of 13 to 28%,
  and three more work: two shards, or the viral counter or its reads. Four of the ten generators had a steal above 22%.
- **More work** made no machine last. The viral counter's node had eight times the mean's commits and a p99 of 59 ms. But evacuations left 15 nodes without a leader, and 13 with two or three.
- **No fault** occurred, and no request was refused.

## The limits

The same machines, one run each. Every run verified.

| Load | Seconds | Commit p50 / p99, ms | Floor | Failed saves | The limit |
|---|---:|---|---|---:|---|
| 40,000/s, from 10 s after a zone is killed | 60 | 21.6 / 80 on the nodes, where the table has 18.3 / 63 | | 0, also at the kill | None: 43% of the cores are idle. With one follower, a starved host delays its shards, and `replication` has a p99 of 42 ms instead of 18 |
| 160,000/s | 28 | 56 / 195 | 18 / 73 | 0 | As in the next row |
| 200,000/s | 28 | 66 / 553 | 16 / 89 | 0 | The frame delay: `validation` takes 33 ms, while 35% of the cores are idle |
| 250,000/s | 28 | 93 / 1,057 | 14 / 76 | 3,462 | One loop, which made every refusal. It led a hot counter, lost 19% of its machine to steal, and ran for 69% of the time and waited for a core for 23%. The mean machine was 38% idle |
| `hot-counter`: 50,000 adds/s and 10,000 reads/s of one counter | 24 | 34 / 100; reads 259 at p99 | 12 / 61 | 0 | Packets to the counter's node, whose frame delay makes `validation` 21 ms. Its loop ran for 59% of the time and waited for a core for 29% |

The generators' timelines of the zone's loss were deleted before they had been fetched, so that row has the nodes' latencies. Its longest gap of a shard was at most 433 ms.
The steps at 80,000 and 120,000 saves/s are void: the generators were up to 7 s late, and their own limit failed 131,820 saves. Their heaps had not been touched in advance, which is the probable cause.

## What was tried against the gaps

The table names three gaps: the wait for a core, the wait for a timestamp, and above 100,000 saves/s the frame delay. Variants took turns on the same nodes under one load, in a build with switches that is not in the repository.
Each cell is one window of 8 or 10 s: the commit p50 / p99 in ms, and in parentheses the floor's p50. **The hosts' steal moves the p50 by up to 11 ms between windows of one variant,** so only a ratio to the floor that holds in all windows counts.

### Sixty machines, 40,000 saves/s

| Variant | Window 1 | 2 | 3 | p50 / floor | Verdict |
|---|---|---|---|---|---|
| Default | 20.9 / 65 (12.8) | 17.0 / 51 (9.8) | 28.4 / 139 (14.9) | 1.6 to 1.9 | |
| **Reserved cores, forced** | 17.4 / 62 (11.1) | 16.5 / 51 (10.5) | 22.3 / 57 (15.1) | 1.5 to 1.6 | The loop's run queue time falls from 18% to 12% |
| Each timestamp request goes to two relays | 17.4 / 64 (11.0) | 20.0 / 71 (12.7) | 23.3 / 62 (14.5) | 1.6 | At the edge of the noise, for 8% more frames. No gain at 200,000/s |
| A node switches to a relay that wins five races | 20.2 / 80 (12.4) | 16.9 / 42 (11.0) | 24.1 / 136 (14.7) | 1.5 to 1.6 | The same, without the frames. The first to measure again |
| Relays ask all five replicas of the oracle | 19.6 / 71 (12.6) | 20.6 / 62 (12.7) | 24.3 / 157 (14.8) | 1.6 | At the edge of the noise |
| A fixed delay of 3 ms | 21.8 / 69 (11.7) | 23.8 / 61 (13.1) | 31.1 / 138 (14.3) | 1.8 to 2.2 | Worse |
| A limit of at least one round trip | 18.8 / 67 (10.0) | 24.4 / 81 (11.8) | 24.4 / 70 (12.7) | 1.9 to 2.1 | Worse |

A timestamp took 6 to 7 ms on a node that asks the oracle itself, and 8 to 14 ms through a relay. The relay that led no shard was the fastest, and the one that led the viral counter the slowest.

An earlier round has only the nodes' own commit p50, and no floor:

| Variant | Three windows, ms | |
|---|---|---|
| Default | 19.8, 16.8, 17.4 | The last two followed the last row |
| Reserved cores, forced | 15.7, 15.1, 14.2 | |
| No delay | 18.0, 16.0, 14.1 | |
| A fixed delay of 3 ms | 17.7, 13.9, 13.5 | **A wrong lead:** the round above did not confirm it |
| No delay, and replication rounds 1.5 ms apart | 27.0, 14.2, 15.0 | |
| Entries go to both followers at once | 20.5, 14.6, 16.7 | |
| Loop, log and port threads in `SCHED_FIFO` | 22.8, 20.0, 21.9 | Their run queue time fell to 3%, but they now delayed the tunnel |
| The loop polls for 1 ms before it sleeps | 38.3, 32.5, 40.9 | **Void.** The frame budget took the polling for load, and raised the delay to 10 ms |
| An idle-class thread keeps each core awake | 58.9, 62.7, 57.3 | Void for the same reason. So a neighbour that uses all idle time triples the latency |

### Sixty machines, 200,000 saves/s

| Variant | Window 1 | 2 | 3 | Wait for a frame, ms | Frames/s per node |
|---|---|---|---|---:|---:|
| Default | 60 / 201 (16) | 55 / 159 (15) | 66 / 205 (16) | 3.8 | 6,000 |
| Reserved cores, forced | 58 / 241 (19) | 54 / 188 (18) | 45 / 112 (15) | 2.6 | 7,800 |
| A fixed delay of 4 ms | 73 / 532 (18) | 50 / 170 (14) | 68 / 313 (15) | 1.2 | 7,400 |
| A fixed delay of 8 ms | 55 / 177 (13) | 44 / 114 (11) | 50 / 133 (11) | 3.0 | 5,000 |
| The same, never two hops | 59 / 247 (16) | 48 / 159 (13) | 44 / 120 (11) | 3.0 | 5,300 |
| The default delay, never two hops | 63 / 186 (15) | 51 / 204 (15) | 52 / 137 (15) | 3.3 | 7,000 |

**The delay is not the root.** With 4 ms, messages queue in the tunnel instead, and the loops' round trip rises from 7 to 13 ms. But one delay on all nodes had both fewer frames and shorter waits than the default.
There, about half of the nodes were near 2 ms and a quarter above 10, and a link takes the longer of its ends' intervals. The limit rises above 85% utilization and falls only below 70%, so a busy node keeps that of its last burst.

### A limit without that band

The candidate keeps the limit at one round trip or more once a link has 300 messages a second, and lets it fall below 85% utilization. It is the commit "Let the delay's limit follow the links' message rate", and **was reverted.**
This was a second cluster, with twelve generators, and nine machines beside it.

| Machines, saves/s | Default | The minimum only | The candidate | The candidate, with reserved cores |
|---|---|---|---|---|
| 60, 40,000 | 30 / 82; 26 / 65; 24 / 71 | | 26 / 64; 23 / 60; 22 / 77 | |
| 60, 200,000 | 61 / 272; 71 / 242; 68 / 154 | 61 / 995; 58 / 141; 60 / 144 | 82 / 451; 68 / 190; 62 / 166 | 51 / 243; 78 / 717; 47 / 115 |
| 60, 270,000 | 116 / failed; 102 / 823; 91 / 266 | 131 / 4,358; 100 / 938; 79 / 328 | 91 / 264; 78 / 218; 79 / 214 | 64 / 438; 68 / 179; 65 / 204 |
| Failed saves in those | 28,174; 5,889; 0 | 22,870; 2,014; 0 | 0; 0; 0 | 0; 0; 0 |
| 9, 40,000 | 36 / 71; 38 / 77; 33 / 62 | 37 / 71; 40 / 79; 34 / 71 | 41 / 159; 34 / 60; 38 / 87 | 28 / 84; 30 / 99; 33 / 65 |
| 9 with one down, 40,000 | 33 / 67; 34 / 77; 34 / 65 | 31 / 54; 40 / 76; 37 / 79 | 32 / 54; 35 / 79; 44 / 90 | 29 / 60; 31 / 126; 34 / 69 |

It looks better at 270,000 saves/s, but the first windows of the first two columns were the first after the step to that rate, and it is no better at 200,000 or on nine machines.
It also failed five saves in `OverloadTest.clearsTheBacklogOfAPowerCutOnColdNodes`. The mean wait stayed above that of the fixed 8 ms, because starved nodes measure long round trips, and so still ask for long intervals.

The floor's p50 was 12 to 15 ms on sixty machines, and 9 to 12 on nine. The kill of one of the nine failed no save. At the step to 200,000, one generator lost 45% of its machine to steal, and its own limit failed 59,157 saves; no node refused one.

### Decision

Reserved cores are the only change that gained in every comparison: the mean p50 fell by 15% and 13% against the default, and by 17%, 21%, 19% and 15% against the candidate. The p99 did not fall on nine machines.
They are now the option `--dedicated-cores`. It is off by default for [the earlier reason](growth.md#run-1-nine-machines-40000-savess): a node cannot tell a tunnel from a second node on its cores.
The windows above applied the same placement from outside the process. A node could instead try it, and keep it if its loops' run queue time falls; that was not built. Since 0.9.0, [the cluster map decides](core-reservation.md#beside-a-tunnel).

## The release

Commit a6438570, with default settings unless a row says otherwise. **Each row is one run, and every run verified.** The hosts were busier than above, with a floor of 17 to 39 ms instead of 9 to 19, so compare ratios.
A row omits the first 9 to 16 s of its rate, unless it starts with a kill. *Steal* is in cores, of the mean machine and of the worst.

| Machines | Offered saves/s | Seconds | Commit p50 / p99, ms | Floor | Failed saves | Steal |
|---|---:|---:|---|---|---:|---|
| 9 | 40,000 | 70 | 81 / 549 | 34 / 415 | 0 | 0.8, 2.8 |
| | 45,000 | 64 | 112 / 5,472 | 24 / 96 | 21,156 | 0.6, 1.8 |
| One is killed | 40,000 | 61 | 124 / failed | 29 / 115 | 28,593 | 0.7, 1.9 |
| 9 others | 40,000 | 70 | 54 / 129 | 17 / 71 | 0 | 0.5, 2.1 |
| One is killed, and another's disk stalls for 6 s | 40,000 | 77 | 94 / 1,507 | 21 / 6,451 | 0 | 0.4, 1.7 |
| 27, with 54 shards, all 80 s | 40,000 | 80 | 42 / 791 | 26 / 148 | 0 | 0.6, 2.0 |
| | 100,000 | 64 | 88 / 1,073 | 24 / 135 | 0 | 0.5, 2.0 |
| | 135,000 | 64 | 182 / failed | 25 / 151 | 260,621 | 0.5, 1.6 |
| 60 | 40,000 | 70 | 35 / 160 | 20 / 92 | 0 | 0.5, 2.1 |
| A zone is killed | 40,000 | 77 | 52 / 175 | 22 / 95 | 0 | 0.6, 2.1 |
| 81, with 162 shards and 168 clients | 200,000 | 60 | 136 / 9,896 | 31 / 183 | 119,798 | 0.5, 2.4 |
| | 300,000 | 60 | 227 / failed | 36 / 174 | 242,616 | 0.5, 2.4 |
| | 400,000; 373,000 committed | 60 | 395 / failed | 39 / 245 | 1,456,665 | 0.4, 2.4 |
| The same machines, with 28 clients and `--dedicated-cores` | 200,000 | 60 | 84 / 287 | 26 / 106 | 0 | 0.6, 2.4 |
| | 300,000 | 60 | 110 / 950 | 23 / 134 | 6,968 | 0.4, 2.2 |
| | 400,000; 393,000 committed | 60 | 166 / failed | 24 / 156 | 493,431 | 0.4, 2.1 |

On 27 machines, one generator lost up to 2.6 cores to steal. It failed about two thirds of the run's failed saves, and probably made the p99: that of the traced commits was 159 and 294 ms at the first two rates.
The last three rows change the clients and the option together, so they do not show the gain of either. With the omitted seconds, that run failed 656,209 saves, and the one before it 2,298,283.

### The table again

Sixty machines at 40,000 saves/s, with sixteen generators. The ratio to the floor is 1.8 at p50 and 1.7 at p99, as before.

| Phase, ms | Typical request | Slowest 1% | p50: median machine | 90% | Last | p99: median machine | 90% | Last |
|---|---:|---:|---:|---:|---:|---:|---:|---:|
| Client to entry node and back | 7.6 | 40 | | | | | | |
| `queue` | 0.35 | 2.0 | 0.13 | 0.27 | 0.48 | 2.5 | 4.2 | 80 |
| `admission` | 0.00 | 92 | 0.01 | 0.01 | 0.01 | 0.02 | 0.02 | Over 1,000 |
| Forwarding | 0.09 | 9.7 | | | | | | |
| `validation` | 14.5 | 108 | 13.4 | 14.8 | 20 | 90 | 97 | 177 |
| `home` | 3.3 | 2.1 | 0.02 | 5.5 | 5.9 | 20 | 46 | 48 |
| `replication` | 6.7 | 21 | 5.4 | 7.3 | 18 | 20 | 36 | 173 |
| Commit, from its arrival on a node | | | 23 | 33 | 71 | 94 | 160 | 3,518 |
| Read, from its arrival on a node | | | 18 | 27 | 43 | 67 | 93 | 2,306 |

The first 90% of the machines computed for 16% of their cores' time, sent for 27%, spent 8.5% on the disk, lost 12% to steal, and were idle for 37%.
**One machine was the long tail:** it held the longest stage of 71 of the slowest 135 commits. It lost 35% to steal, but was never found slow. A node is compared only with the two others of its triple, and those lost 52% and 19%.

### Faults on nine machines

28,000 saves/s on 500,000 notes, on hosts with a steal of 0.6. The p99 of the traced commits before the faults was 550 ms.

| Fault | Failed saves | Longest gap of a shard, s | The worst second's p99, s | Ready after, s |
|---|---:|---:|---:|---|
| One machine loses power, and restarts 10 s later | 0 | 0.8 | 0.8, and 2.2 after the restart | 27 |
| One delays its packets by 80 ms, for 20 s | 0 | 0.3 | 1.0 | |
| One loses 5% of its packets, for 20 s | 0 | 0.3 | 0.5 | |
| All lose power, and restart 3 s later | 687,671 | 23.6 | failed | 9 to 21; 90% of the rate after about 30, and the last failure after 39 |

## What stands in the way

| Goal | Result |
|---|---|
| Within twice the limit, at Cedarleaf's load | Met: 1.6 to 1.8 times the floor in both tables. At 200,000 saves/s the p50 is four times the floor's, and that rate is a sixth of the disks' limit |
| Sixty machines: p50 within 15 ms of the floor's, and p99 within 25 | p50 +10 and +15.1 ms. p99 **missed:** +30 and +67 |
| The loss of a zone fails no save | Met in both runs |
| Nine machines with one down: no failed save, and a p99 within 50 ms of the floor's | On quiet hosts, no failure, and +41 to +51 ms in three windows of 10 s. On busy hosts **missed:** one of two runs failed saves |
| 5,000 saves/s per machine without a failure, and 400,000 on 81 | **Missed.** The highest rates without a failure were 4,440 per machine on nine, 3,700 on 27, and 3,330 on sixty, for 239 s under alternating variants |
| 400,000 saves/s with 50,000 adds/s on one counter | Not run. That counter alone [failed no save](#the-limits) |

1. **Fixed triples put a starved host's work on two neighbours.** On 81 machines at 200,000 saves/s, two nodes made 61% of the refusals. They led the six shards of one triple, whose third machine lost 2.1 cores.
   Five of the six nodes with the most refusals had such a neighbour, while the mean machine had 1.4 idle cores. Leaders cannot leave their triple, and a node judges itself only against it.
   The next design is [wider placement](growth.md#not-built-and-not-run), or a move of replicas away from a starved host.
2. **One loop is one core.** At 400,000 saves/s with reserved cores, the refusing loops ran for 81 to 90% of the time and the mean loop for 73%, beside 1.2 idle cores. Two loops would double the links, unless they share them.
3. **Packets.** Tunnel and kernel take about one core of each machine at every rate from 40,000 saves/s on, and the frame delay is the price of keeping it there: 0.4 ms per message at 40,000, 4 at 200,000 and 9 at 400,000.
   Client packets do not count toward the delay. One saturated node at 270,000 saves/s sent so few frames that it asked for only 1 ms, and answered 678 commits a second for 15 s while it refused 4,540 requests a second.
4. **The hosts.** The floor's p99 alone is 45 ms on an idle cluster. No change of ours reaches a p99 of 25 ms on these machines.
5. **Timestamps** add 3 ms to a typical commit, and are over half of a read. A read of one shard that needs no oracle would halve that; it changes the protocol, and was not designed.

## Release 0.9.0

[frame-waits.md](frame-waits.md) has the breakdown that preceded its changes to frames, and what each of them gained.

Commit 745674cb (*new*) and 87b29500 (*old*) ran as two clusters on the same sixty machines, with default settings, and took the load in turns of 20 s. The other cluster meanwhile had only a probe, and took about 4% of the cores.
So **each build has one run, which verified** (35 and 21 million commits), and its figures are from alternating windows, not separate runs. A window omits the first 8 s of its turn.
Seven generators ran `cedarleaf --viral-rate 5000` on 500,000 users, without a preload. The floor and the traced saves come from a further machine. One server lost 2.1 cores to steal throughout, and some generators up to 2.

### 40,000 saves a second

The three turns after each build's first. No save failed in them. A generator lagged by over 100 ms in the first pair, which voids its p99.

| ms | New | Old |
|---|---|---|
| **Commit p50** | **34.8, 30.7, 32.5** | 38.1, 33.0, 34.6 |
| The floor's p50 | 14.6, 14.1, 15.1 | 13.9, 13.8, 14.2 |
| Ratio; the goal is 1.5 | **2.38, 2.17, 2.15** | 2.75, 2.39, 2.43 |
| **Commit p99** | Void (950), 75, 96 | Void (848), 86, 97 |
| The floor's p99 | 48, 45, 49 | 57, 51, 48 |
| Ratio; the goal is 1.25 | **1.67, 1.97** | 1.70, 2.02 |
| Traced commits, p50 | 25.5, 24.2, 23.8 | 28.8, 26.8, 27.0 |
| Their ratio to the floor | 1.75, 1.72, 1.58 | 2.07, 1.94, 1.90 |
| Traced commits, p99 | 74, 63, 65 | 81, 66, 76 |
| Traced reads, p50 | 14.5, 13.3, 13.5 | 18.7, 17.2, 17.9 |
| `home`, mean | 0.8, 0.5, 0.5 | 3.3, 2.3, 3.0 |

The second window of the new build, with the columns of [the first table](#by-phase). The limit divides the floor into four round trips and two syncs.

| Phase, ms | Limit | Typical request | The same, old | Slowest 1% | p50: median machine | 90% | Last | p99: median machine | 90% | Last |
|---|---:|---:|---:|---:|---:|---:|---:|---:|---:|---:|
| Client to entry node and back | 3.2 | 3.8 | 4.0 | 11.0 | | | | | | |
| `queue`, `admission` and forwarding | 0 | 0.4 | 0.4 | 3.9 | | | | | | |
| `validation` | 7.0 | 13.7 | 14.7 | 40.4 | 13.0 | 15.9 | 21.0 | 47 | 49 | 57 |
| `home` | 0 | 0.4 | 1.9 | 1.2 | 0.02 | 0.02 | 0.02 | 6.8 | 8.8 | 15 |
| `replication` | 3.9 | 5.9 | 5.9 | 14.1 | 5.2 | 7.3 | 11.9 | 14 | 23 | 40 |
| **Traced commit** | **14.1** | **24.2** | **26.9** | **70.6** | | | | | | |
| Commit, from its arrival on a node | 10.9 | | | | 20.4 | 28.2 | 49.8 | 50 | 73 | 97 |

The first 90% of the machines computed for 17% of their cores' time, sent for 35%, spent 9% on the disk, lost 2.5% to steal, and were idle for 34%. A loop ran for 45% of the time, and waited for a core for 25%.
The two last machines had a steal of 0.9 and 0.2 cores and led nothing, so they only forwarded a few commits. No node held the longest stage of more than 3 of the 17 slowest saves.

### Rising rates

One turn each, in this order for each build. Failed saves count the whole turn. The old build began from 40,000 saves/s, and the new one from idle, so the first row of each includes a sudden load.

| Offered saves/s | New: committed | Commit p50 / p99, ms | `validation`, p50 | Failed saves | Old: committed | Commit p50 / p99, ms | `validation`, p50 | Failed saves |
|---:|---:|---|---:|---:|---:|---|---:|---:|
| 100,000 | 100,000 | 87 / 2,982 | 34 | 7,533 | | | | |
| 160,000 | 160,000 | 82 / 532 | 39 | 0 | 170,000, with its backlog | 113 / failed | 64 | 26,266 |
| 200,000 | 191,000 | 115 / failed | 55 | 35,252 | 199,000 | 136 / 2,294 | 73 | 0 |
| 250,000 | 250,000 | 155 / failed | 70 | 102,855 | 247,000 | 210 / failed | 93 | 79,398 |
| 300,000 | 287,000 | 293 / failed | 106 | 105,741 | 270,000 | 463 / failed | 145 | 356,032 |
| 350,000 | 283,000 | 827 / failed | 123 | 1,284,447 | | | | |
| 400,000 | 310,000 | 995 / failed | 142 | 1,649,597 | | | | |

The floor's p50 was 14 to 17 ms. In the last two rows the generators' own lag had a p99 of about 1 s, and they did not send many of the saves, so those rows understate the servers' capacity.
**The new build is faster at each rate, but fails saves no later.** It failed some at 200,000 saves/s, where the old one did not.

### What stands in the way now

Both goals are **missed:** 1.5 and 1.25 times the floor at 40,000 saves/s, and no failed save up to 300,000.

1. **Each hop waits for a core.** At 40,000 saves/s a message waits only 0.4 ms for its frame, and the timestamp is off the critical path. But on the mean machine 1.8 threads of the tunnel and the kernel are in the run queue, beside 1.3 idle cores.
   A hop of a commit wakes a loop, and often a log or port thread, where one of the floor wakes one thread. [A higher priority did not help.](frame-waits.md#each-change-on-real-machines)
2. **A commit waits for the slower of two validations, and the floor for one.** `validation` is 6.7 of the 10 ms by which a traced commit exceeds the floor.
3. **The generators add 7 to 9 ms** to the traced commits' p50. Each sends 17,000 requests a second through its own tunnel, and the floor's machine does not.
4. **One loop is one core.** At 300,000 saves/s the mean loop ran for 75% of the time and waited for its core for 14%, and the busiest ran for 91%, beside 1.1 idle cores. That is about 160 µs per save on these hosts.
   A shard's leader cannot use a second loop, so the next step is more shards than nodes, with loops that share their links.
5. **Single nodes refuse long before that.** At 100,000 and 200,000 saves/s one node made all refusals. Its steal was at most 0.1 cores, but its loop ran for 61% of the time and waited for a core for 29 to 34%.
   One of the two no longer led a shard. Leaders moved 1.1 to 1.8 times a second from 200,000 saves/s on, and 7 to 12 nodes led nothing while 8 to 13 led two. Whether those moves helped or hurt was not separated.
6. **Most nodes had no reserved core when it mattered** ([P750](bugs/P750-sudden-load-ends-core-reservation.md)): 13 to 52 of the 60 had one at 40,000 saves/s, and 11 to 15 from 100,000 to 200,000. So these windows lack most of that change's gain.
