# Even loops

## Problem

At 40,000 saves/s with one of three nodes down, some loops were 98% busy and others 30%. The [slow-node rule](slow-nodes.md) had reported a slow disk after
a short stall, and had moved 44 leaders onto loops that were already full. One leader came back every 3 s, after a backoff of up to 30 s. On sixty machines,
one node made 82% of the refusals while the rule for load, which needed a utilization of 60%, rarely fired.

## What was wrong

| Assumption | Why it fails | Now |
|---|---|---|
| Utilization measures load | Batches shrink when a loop has time. Three simulated loops were 99% busy at 2,500 saves/s, and still at 4,500 | Load is utilization plus the timer's lag, from 0 to 2 |
| A loop is at least as busy as its process | An empty loop of a busy process then reports no room. This is from reading the code | Only the thread counts |
| Any healthy replica is a better leader than a slow one | Not if it saturates. And with one node down, each commit waits for the slow disk under either leader | A limit on the target's load, which is lower if the quorum needs the slow loop |
| A peer that is not slow yet is fast | A shared disk stalls for all, and one loop notices first | The target's last delay must be under a third |
| A wait for the store is a wait for the disk | The store's threads also wait for a core | While the process uses over 75% of its cores, only log syncs count below 1 s |

## Results

`tools/growth/run`, one deterministic run each, with one loop per node and four times the simulation's CPU costs. In the second period of 4 s, one disk takes
60 ms more for five times 100 ms. Cells are the save p50 / p99 in ms, and the leaders per node; * marks the viral counter's.

| Arguments | Period | Before | After |
|---|---|---|---|
| `cost=4 rate=3500 down=2 stalled=1 periods=5` | 3 | 49 / 74; *25, 0 | 18 / 27; 14, *11 |
| | 5 | 59 / 100; *23, 2 | 17 / 25; 14, *11 |
| `cost=4 rate=4500 stalled=1 periods=5` | 3 | 32 / 45; 14, 0, *11 | 21 / 29; 10, *6, 9 |
| | 5 | 38 / 55; 12, 4, *9 | 22 / 30; 10, *6, 9 |
| `nodes=9 shards=60 cost=4 spread=2 rate=5000 rtt_us=1000 periods=5 period_ms=3000` | 2 | 34 / 147; *6 | **66 / 225;** *2 |
| | 3 | 34 / 140; *6 | **31 / 384;** *2 |
| | 5 | 34 / 131; *6 | 29 / 39; *1 |

On the nine uneven hosts, the p99 of reads ended at 47 ms instead of 177, and nothing moved in the last period. **The first 9 s were worse:** the load began
at once on saturated loops, and 13 transfers prolonged that backlog. A cluster with a load below 0.6 behaves as before.

With processes, `tools/benchmark/headline --users 300000 --warm-up-seconds 35 --phase-seconds 15` on 3 x 6 cores and a real disk, in three alternating runs of f43e4eb1c and 2ae0e78dc, all verified:

| | Before, all up | After, all up | Before, one down | After, one down |
|---|---|---|---|---|
| Commit p50, ms | 102; 62; 13 | 167; 40; 16 | 21; 17; 19 | 15; 21; 34 |
| Commit p99, ms | failed; 210; 229 | 2,376; 346; 469 | 124; 54; 110 | 55; 48; 78 |
| Sync p99, ms | 48; 100; 134 | 239; 215; 235 | 5.6; 9.3; 16 | 4.6; 14; 24 |
| The least busy loop, % | 49; 77; 62 | 75; 78; 89 | 63; 55; 24 | 73; 86; 88 |
| Leaders evacuated | 32; 0; 14 | 14; 13; 0 | 12; 0; 0 | 0; 0; 0 |

The loops are more even, and the p99 with a node down is lower in each pair. The all-up phase decides nothing, and its p99 was worse in two pairs: the shared disk stalled in every run, and the host withheld
0.45 to 0.75 cores in all runs of the new rule and one of the old. Whether a phase was void was not recorded. These runs precede the higher limit for a persistent delay.

## Wrong guesses

- **The first model showed the opposite.** With the simulation's own costs, one node that led everything was faster than two that shared the leaders: 8.8 against 14 ms at the median. The
  simulation charges messages between nodes, but nothing for a leader's own work. The probe therefore charges 15 µs for each request. That value is an estimate.
- **A cost in units of utilization overshot.** Near saturation the lag rises much faster than the work, so a gap of 0.5 moved six leaders where two were right. The cost now grows with the lag too.
- **The most expensive group is not the hot shard.** In a small cluster it is the oracle, so the viral counter moved. Both now stay.
- **A limit of 1.2 for every evacuation was too strict.** In a simulated drill at 60% of the capacity, a node whose disk took 200 ms kept all its leaders, and the p99 stayed at 490 ms; the old rule
  reached 70 ms. What made the old rule harmful was a stall that had already ended. So a delay that lasts for 2 s without interruption permits a load of 1.8.
  With `cost=4 rate=4500 slow_disk=0 period_ms=3000`, the third period went from 268 / 439 to 37 / 52 ms, and the short stall above still moved nothing.
- Reverse moves are excluded by the rule itself, which `PlacementRuleTest` checks over all loads. The backoff per group remains for wrong estimates.

## Limits

A replica cannot change its loop, because each loop has its own log and store. With equal loop counts, the loops of one index are balanced only among themselves, and those
of the viral counter's index keep more work. The most expensive shard stays even on the slowest host, since no report tells a slow processor from a busy one.

## A margin for returns

With the [limit on entries](group-cost.md), `LoadPlacementTest#refillsAnEvacuatedLoopInOneStepAndThenRests` saw two moves among three loops that were equally busy. Their loads vary by about 0.05 from second to second,
and one sample with a gap of twice the group's cost, about 0.06, returned a leader. A return between busy loops now needs the same margin of 0.1 as a relief. The test is unchanged.
