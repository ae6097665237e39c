# Routing around a slow node

## Problem

Leadership left a node only if its disk stalled for 750 ms, and always returned to the preferred leader. A delay of 100 ms on one
node failed a quarter of all saves for as long as it lasted. `status` saw nothing wrong with a node whose syncs blocked.

All real figures are from six 4-core machines in three zones, with `--max-frame-rate 12000`, at 15,000 `cedarleaf` saves/s.
They served 20,000/s without a failure, and were not saturated. Each figure is one run. The network is a tunnel on the same cores.

## Options

| Option | Assessment |
|---|---|
| The metadata group collects scores and evicts, as TiKV's placement driver does | Not built. It needs a map change per eviction, and the slow node may lead that group |
| Leaders compare their followers' acknowledgments | Not built. A leader cannot tell its own delay from everyone's, and an idle group has no samples |
| Fixed thresholds | Not built. 80 ms more between all nodes would evict everyone |
| **Each loop compares its own delays with those in its peers' probe replies** | Chosen. No coordination, and nothing per save. A probe shares the frame of a heartbeat |

A node's network delay is the lower median over its links, so its peers, which have one slow link each, stay healthy. The reference
is the upper median over the peers, so a majority is never slow. Intervals with an excessive maximum are counted, not averaged: one pause
of 400 ms would dominate a mean.

## What the simulation missed

The first version had one tolerance (25 ms, in 4 of 16 intervals) and only probes. It passed every simulated fault. On real machines
it found the delay and the disk in about 1 s, and missed the other two:

| Fault | Observed | Change |
|---|---|---|
| 5% loss | Never detected; p99 200 to 790 ms. TCP repairs most losses within milliseconds, and each link stalled for 200 ms less than once a second. The simulation stalled at every loss | A link on which `TCP_INFO` shows over 1% retransmissions counts as 200 ms. Detected in 1.3 s |
| 8 spinning processes per core | Detected after 13 s. The timer was only 10 to 27 ms late, against 1 to 8 ms on the peers, yet p99 was 90 to 390 ms | A tolerance of 8 ms in 6 intervals. Detected in about 2.5 s |

The CPU values come from replaying that run's delays. With 5 ms in 6 intervals or 10 ms in 4, the node with the capped disk was also
slow by CPU; with 8 ms in 8, one starved loop was detected only after 5 s. Healthy nodes had at most 2 excessive intervals at the chosen values.

A starved node without leaders soon seems healthy: it stopped being slow 4 s after its eviction. Only the backoff of 30 s kept
its leaders away for the rest of the fault.

## Results

Commit p99 in ms, from 5 s into a fault of 30 s. "After" also has the credits that replaced the concurrency limit. With eviction
alone, the delay still failed 1,160 saves in its fifth second, and none later.

| Fault | Before: healthy | Before: fault | After: healthy | After: fault | Failed saves, before / after |
|---|---:|---:|---:|---:|---:|
| One node's packets delayed by 100 ms | 498 (cold) | failed | 144 | 62 | 109,988 / 0 |
| One node loses 5% of its packets | 68 | 274 | 45 | 56 | 0 / 0 |
| One node starved of CPU | 104 | failed | 42 | 47 | 14,066 / 0 |
| The viral counter's disk at 50 IOPS | 85 | 107 | 119 | **1,475** | 0 / 0 |

Before, each fault hit the viral counter's node. After, only the disk's did; the loss hit the oracle's preferred leader.
With 30 and 80 ms more round trip between all nodes, nobody was slow in either run.

**The disk's figure is not explained.** Its leaders had left after 1 s, and the other nodes' delays were normal. For 12 s, the
generator's client thread lagged by 20 to 80 ms, and then p99 fell to about 100 ms although the disk got slower. The same fault with the first
version had a p99 of 46 to 89 ms in each second.

In the simulation, healthy p99 is 8 ms. Each row is `SlowNodeTest` with one part removed:

| Fault | Nothing removed | No eviction | Eviction, but the slow node still relays ticks |
|---|---:|---:|---:|
| Delay, loss, slow disk, starved CPU, on 3 nodes | 9 | 311, 546, 328, 52 | |
| Delay on a timestamp relay, 15 nodes | 9 | 307 | 28 |
| A starved follower of the oracle, 15 nodes | 8 | 47 | 8 |

So asking all of the oracle's replicas while a slow one is in the majority gained nothing there: the 20 ms timeout had
already replaced it. It is meant for delays below that timeout. The gain of not delaying entries for the healthy follower was not measured.

## A node that resumes after 40 s

The guess was that leadership returned too early. But commits stalled in the very first second, before any transfer: both peers sent their
backlog as fast as they could, 4 MiB for each of 30 groups at once. Their timers were 50 to 130 ms late, and round trips between *them* took
200 to 1,400 ms. p99 was up to 2.8 s for 6 s; with eviction, both senders were evicted in turn, and 7,629 saves failed.

A loaded loop now sends a backlog at 1.5 times its own write rate. The store's I/O budget was not used: its rate follows flushes,
and could stay below the write rate, so that a follower never catches up. The simulation confirms the rate; the pause was not repeated on real machines in this trial.

## Placement by load

[even-loops.md](even-loops.md) has since replaced this measure of load, and limited evacuations.

A group's cost is estimated from its share of its loop's calls, which needs one increment per call and no clock. In `LoadPlacementTest`,
the viral counter's node, with a processor 1.6 times slower, went from 8 leaders to 2 in 25 s, and from 86% to 80% utilization; its peers
rose from 52% to 61%. Nothing moved afterward. The gain is small because the node keeps the hot shard and follows all others.
The effect on a real cluster's capacity was not measured.

A group with over half of its loop's calls never moves for load. By the estimate alone, it would move to an idle follower and back forever.

## A sample that was always taken at the wrong moment

Once moves had to end under load, 29 of 100,000 seeds timed out, all with a store backlog limit of 500 bytes: a leader that had to leave found no successor. A replica refused leadership while its
store's backlog was full, and sampled that once per report, in a tick that also writes checkpoints. In four of those seeds, most nodes reported a full backlog every time, without any lag.
The condition is gone. A backlog that stays full shows as unapplied entries, and as a slow disk.
