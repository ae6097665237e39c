# One flow control

## Problem

Flow control had grown by one fix per incident ([overload.md](overload.md), [hot-shard-recovery.md](hot-shard-recovery.md),
[client-failover.md](client-failover.md)), and had five fixed definitions of "slow". On real machines at a sixth of their capacity,
30 ms more round trip failed 10% of all saves. The simulation could show none of this, because it had no CPU cost.

## Each old mechanism alone

The simulation now charges each task, frame and message to its loop. These runs have 3 nodes, 12 shards, a cost factor of 20 and two
reads per save; the cluster commits about 3,000 saves/s. One seed each. "3x" offers 9,000/s for 10 s. The other columns are failed
saves of about 21,000 at 2,100/s. A kill of the hot shard's leader at 1,500/s failed no save in any row, nor did its cold return.

| Disabled | Goodput at 3x | p99 in the second second afterward | 80 ms more round trip | All disks stall for 2 s |
|---|---:|---:|---:|---:|
| Nothing | 3,131 | 46 ms | 9,701 | 6,720 |
| `ConcurrencyLimit` | 1,710 | 9.7 s | **0** | 8,127 |
| `Admission`'s delay limits | 1,442 | 10 s | 1,281 | 3,735 |
| `Admission`'s cap for stalled shards | 3,131 | 46 ms | 9,701 | 6,720 |
| `CallBacklog` | 3,131 | 46 ms | 9,701 | 10,234 |
| The client's window | 753 | 4.9 s | 9,809 | 8,043 |
| The client's resend budget | 1,209 | 67 ms | 10,049 | 7,988 |
| **Credits instead** (first version, below) | 3,261 | 43 ms | 0 | 0 |

So some limit on started work, a bound on the queue, and both parts of the client are needed. The limit's signal was the defect.
`CallBacklog` only repaired what the limit let through, and still allowed 98,000 resends in the stall; credits made 7,900.

## Options

| Option | Why not |
|---|---|
| A latency target that follows the measured round trip | Not built. A step in the round trip looks like a queue until the baseline has been probed again |
| The loop's busy time as the signal | Not built. Batches shrink to fill the time: the simulated loops were 100% busy at half of their capacity |
| Credits for every call, in the router | Not built. Commits that hold one shard's credits wait for validations that need another's |
| **Credits per shard at the entry, changed by the load that the leader reports** | Chosen |

## What went wrong on the way

| Version | Observation | Change |
|---|---|---|
| Credits alone | After a power cut, cold nodes committed nothing for 10 s, and 11,314 of 28,610 saves failed. Decoding the clients' backlog took seconds in one turn. Elections and probes timed out, and the clients sent the backlog again | `RequestInbox` bounds the decoding per turn, and probes bypass it. Together with the next row: 5,285 failed. The old design failed 21,516 |
| Every late call is resent | 27,379 resends in the stall | Two per 50 ms, and more only as resends are answered: 11,253 |
| A one-bit mark, from tick intervals averaged per tick, and a quarter less per round trip | It passed in the simulation and **collapsed on real processes**: 27% and 37% of the capacity, with 250 ms turns. Short turns between long ones cleared the mark, and with round trips of 2 s the decrease was too slow | A load in percent, averaged over time, with a proportional change: no collapse, on the same busy machine |
| Each queue decides by its own delay whether to shed | Requests that moved from a participant's queue to their home's after a stall looked like overload: 786 saves failed. On real processes the mean wait stayed at 1.1 s | One `OverloadDetector` per loop, which counts all waiting requests |
| Any period with congestion counts | The trickle of replies during a change of leader looked like overload: 823 failed | A period counts only at half of the recent peak rate or more: 0 |
| A request waits for half its timeout | A refused request returned to the end of a 5 s queue with a shorter timeout, and never started: 6 saves failed after a power cut | It waits until 2 s remain |
| Late calls to the same node are resent too | Up to 2,500 duplicate commits a second per node on real machines | Local and congested leaders get the longest resend timeout |

The simulator missed the collapse, probably because its costs are linear: a real loop with 10,000 requests in progress is slower per request.

## One contended value

Open-loop updates at 20 times one client's rate filled the queue of reruns without bound. With a cost factor of 20, the value then
committed 4 or 9 of 21 updates a second (timeouts of 1 s and 10 s), and the p99 of other saves rose from 57 to 420 and 262 ms.

- A bound alone gave 70% of one client's rate without CPU cost, because each turn began by replicating the rerun's abort. The abort is
  now replicated during the wait, and only the reply is held. That passes the 80% of `ContentionTest`.
- At a cost factor of 20, the refused updates alone are a large part of the load: 11 and 13 updates a second, and a p99 of 113 and 98 ms.
- On real machines one client made 31 updates a second, so 1,000 waiting reruns would outlast the client's run timeout of 30 s,
  and the oldest would give up at their turn. The queue is therefore also bounded by its measured turn time.

## Real machines

Three 3-core virtual machines in three zones, and an 8-core generator; `uniform`. One run per row, each on a new cluster, all verified.
Capacity is that of a closed loop of 8,192 clients, and the overload is three times that for 20 s. Every failure was a refusal.

| Version | Capacity | Goodput | p99 before | p99 in the third second afterward |
|---|---:|---:|---:|---:|
| Proportional credits, local calls resent | 32,074/s | 93% | 45 ms | 63 ms |
| No such resends, full load at 22 ms ticks | 31,680/s | 97% | 60 ms | 67 ms |
| The same with 30 ms: the product | 26,319/s | 102% | 61 ms | 54 ms |

The last capacity is 17% lower. One run cannot tell whether the 30 ms, a shorter warm-up or the host caused that. 30 ms stays, because an idle
loop would otherwise report 45%, and credits would grow more slowly after a step in latency.

In the last two rows, the new cluster got 20,000 saves/s as soon as it was ready, and failed none. Its first second committed 8,300 and 11,400.

| One value beside 5,000 saves/s | One client | Open loop at 20 times that | Median p99 of the saves, before and during |
|---|---:|---:|---:|
| Timeout of 1 s | 44/s | 59/s | 41 and 45 ms |
| Timeout of 10 s | 48/s | 71/s | 39 and 31 ms |

## Left open

- The design has fewer mechanisms, but not less code: the files that it adds or replaces grew by 145 lines.
- It still has constants: the two full loads, the minimum credits, and a period of 250 ms. None depends on the network's latency.
- Where fixed costs make turns long, credits reach their balance below the highest throughput. In `OverloadTest`, the backlog of a
  power cut drains more slowly than with the one-bit mark at 40 ms: 8 s after the restart, the p99 was still 1.3 s.
- With the first version, a node that became four times slower at 70% load failed 671 of 25,284 simulated saves; the old design failed
  none. That was not measured again.
- The `overload` scenario, on 4 cores of a machine with a load average of 55, had only refusals but missed two limits: a goodput of 86%,
  and a p99 of 5.2 s in the third second afterward. The cause of that tail is not known. It has not run on an idle machine.
