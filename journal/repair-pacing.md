# Moves reach their rate, and yield to saves

**Problem.** Adding a node was far slower than `--move-rate-mib` suggests: in one test, 44 small replicas took 213 s. A rebuild, on the other hand, had no limit at all, and failed saves on a busy cluster.

| Cause, by reading | Change |
|---|---|
| Each loop had a fixed part of the rate, so one transfer on four loops got 8 of 32 MiB/s | `SharedRate` paces all loops of a node |
| A node was the target of two moves, which kept their slots during both comparison passes | A leader reports when its learner has caught up, and the move then leaves the slot |
| The two passes ran at the rate of the one snapshot, and each round's own duration was added to its delay | They get twice the rate, counted from a round's start |
| A small shard spends most of its slot on fixed steps: the plan, the map, the new replica and a flush | Four slots |
| A transfer had to send within 3 s, which capped its delay, so large rows exceeded a low rate | A waiting sender polls its receiver |
| Snapshots for voters read at full speed on the cores of the saves | `RepairPacer` limits snapshots and comparisons to the catch-up rate while a loop with writes lags by over 2 ms |

| Rejected, by reasoning | Why |
|---|---|
| The loop's congestion as the signal | It begins at ticks 11 ms late, when requests already queue |
| Pacing whenever the loop has writes, as a catch-up does | A cluster with headroom would stay without its third replica longer than necessary |
| A rate that falls without a floor | The repair would not outrun the writes that follow its snapshot |
| One schedule for snapshots and catch-up | A snapshot could push a follower's catch-up below the write rate |

**Results.** Three nodes with two loops each, 60 shards and 400,000 notes of 1 KiB; a fourth joins and gets 45 replicas. One run each, on a machine with two to four times as many runnable threads as cores,
so the rows are not comparable in detail. The changes were not measured one by one.

| Build | Saves/s | Load average | Moves took | Failed saves |
|---|---:|---:|---:|---:|
| 0.7.0 | 20 | 73 to 89 | 30.0 s | |
| All changes | 20 | 90 | 9.2 s | 0 |
| Two slots, no yielding | 3,000 | 55 to 70 | 25.6 s | 0 |
| All changes | 3,000 | 124 to 148 | 37.2 s | 0 |

The first two moved about 300 MiB, counted from their chunks: 10 and 33 MiB/s into the new node, from two senders. The last row probably yielded for most of its time; the lag was not recorded.
In simulated time, `MoveRateTest` moved one snapshot at 106% of the rate on four loops.

**Not shown.** A wipe and rebuild at 5,000 saves/s failed no save even before the yielding, though the p99 rose from 43 to 261 ms. So no run shows that yielding prevents failed saves, and the threshold of 2 ms is a guess.

[background-pacing.md](background-pacing.md) later replaced `RepairPacer`, after runs on real machines.
