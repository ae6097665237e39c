# Reads of the viral counter

## Problem

30% of Cedarleaf's reads include the viral counter, so they set the read p99, whose limit is lower than that of commits. The counter always holds intents of many homes. A read waited until the youngest of them was replicated, committed at its home, and resolved: three log entries and two messages. That took 2.3 times as long as a note's read, and 0.27 settle requests per save.

## Method

The steady phase of `tools/tradeoffs/run simulated note|hint SEED`: 4,000 saves/s and 8,000 reads/s, with one-way delays of 1 ms. A note's read takes about 5.5 ms. Times are in milliseconds, and every history verified. **The simulation charges no CPU time,** and the runs with processes were too disturbed to replace it; see the last section.

## Two changes that need no client

Seed 1, each row on top of the one before.

| | Viral read p50 | p99 | Settle requests per save |
|---|---:|---:|---:|
| Before | 12.8 | 16.1 | 0.273 |
| The reply names the floor (0a42ebd) | 11.3 | 13.6 | 0.223 |
| Reads wait instead of asking (ac7a537) | 11.8 | 14.5 | 0.005 |

- **The reply names the floor.** A home cannot commit before the participant's reply. So the reply can name the floor of that moment, and reads can pass an intent until then.
- **Reads wait instead of asking.** Most settle requests arrived when the commit record was already proposed, and were answered together with the resolution, which the home of a contended intent sends at once anyway. I expected no loss of latency. It cost 0.9 ms at p99, because the other requests had pushed their attempts. It stays because the requests grow with the number of homes and all come from one event loop.
- A read first asked when an intent was 10 ms old. With processes on a busy machine, commits took 43 ms at the median, and the requests were back at 0.23 per save. The age is now twice the moving average, from 10 to 100 ms. That change was not measured by itself.

Neither reaches the goal of 1.5 times a note's read.

## A hint, or future commit timestamps

Seeds 1 to 3 where there are three figures, on one base commit.

| | Viral read p50 | Viral read p99 | p99 of all reads | Commit p99 |
|---|---|---|---|---|
| Neither | 12.1 / 11.9 / 12.0 | 14.6 / 14.1 / 14.7 | 15.2 / 15.1 / 15.1 | 11.3 / 11.2 / 11.2 |
| **Hint** | 7.1 / 6.8 / 6.8 | 9.2 / 8.8 / 8.8 | 10.2 / 10.1 / 10.0 | 11.0 / 10.9 / 10.8 |
| Hint, unused by the 5% of saves that are staged | 7.1 | 13.0 | 12.5 | 10.9 |
| Future timestamps, 10 ms ahead | 5.6 / 5.5 / 5.5 | 7.8 / 7.8 / 7.6 | 8.4 / 8.3 / 8.2 | 17.5 / 17.4 / 17.5 |
| Future timestamps, 5 ms ahead | 7.2 | 9.7 | 10.5 | 13.2 |

**The hint** (efa6201). A commit's response names the counter's slot, and for 5 s the client puts the home of its adds there, as in [home-shard.md](home-shard.md). A read then waits for at most one log entry of its own shard. Frames per save rose from 11.1 to 12.0, as they did with future timestamps. With another node killed, the slowest viral read took 10 ms, and with 24 shards lacking a majority, 26 ms.

**Future timestamps** (b013cc0, reverted). An add commits ahead of the newest tick, so reads pass its intent, and it is acknowledged once a tick has passed it. The prototype lacks the rule that a validation may not fail early against a future version.

The hint won. At equal read latency it costs commits nothing, it adds no safety rule, it needs no interval that must match the cluster's latency, and reads survive the failure of other shards. Its weaknesses are real:

- Every writer must follow it. 5% that did not gave back most of the gain at p99. That includes a transaction that stages before it issues its add, a released client, and a process that commits less than once in 5 s.
- The counter's event loop coordinates those saves, and its shard keeps their outcomes. So there is no hint above 10,000 adds/s. That limit is an estimate of a quarter of a core, not a measurement.

## One counter with 50,000 adds/s and 10,000 reads/s

The same simulation with those rates, 32-byte notes and half a second measured; one seed, histories not checked.

| | Read p50 | Read p99 | Commit p99 | Settle requests per save |
|---|---:|---:|---:|---:|
| Default, which gives no hint at this rate | 15.6 | 18.6 | 12.9 | 0.017 |
| Every home on the counter's shard | 8.3 | 8.8 | 10.8 | 0.005 |
| Future timestamps, 10 ms ahead | 9.3 | 12.3 | 18.9 | 0.006 |

The second row is best only because the simulated loop never saturates.

## Processes

One run each at 10,000 saves/s on 3 x 3 cores, with a load average above 50 on 32 cores. Both were overloaded and void, so only the ratios say anything. In three windows of 4 s, the median viral read took 2.2, 2.2 and 2.6 times a note's without the hint, and 1.1, 1.4 and 1.4 times with it. The run with the hint committed less, 8,550 against 9,590 saves/s, but its JIT compiler took 228 µs per save against 77, and its loops 201 against 199. **Whether the hint lowers the saturation throughput is still open.**

One run of `hot-counter` at 12,000 adds/s and 10,000 reads/s, with one loop per node, was void too (load average 60, commit p99 340 ms), but verified without a failure in its measured phase. The counter's loop used 0.70 cores, and the others 0.68 and 0.64. The passes over the counter's intents took 0.02 cores, and settle requests were 0.09 per save. 50,000 adds/s was not run with processes.

## The passes over the intents

With processes at 50,000 adds/s, on an overloaded machine, the counter's loop used 0.80 cores and the other eight 0.48 to 0.54. Its largest item, at 10.7%, was the pass over
the counter's intents, which ran in each turn with a new read. That cost grows with the latency, and so prolongs a backlog.

An intent that blocks one snapshot blocks all later ones. So the queue now keeps the blockers of its last pass, and collects again only when they are gone, which delays
no read. It does delay the settle requests for newer intents. The simulation showed no cost of that, with homes on the notes' shards and seeds 1 to 3:

| | Viral read p50 | p99 | p99 while another node fails |
|---|---|---|---|
| Each turn | 11.0 / 10.8 / 11.1 | 13.7 / 13.3 / 13.6 | 98 / 655 / 603 |
| Once for each wait | 10.9 / 10.9 / 10.9 | 13.5 / 13.2 / 13.6 | 654 / 647 / 144 |

The last column depends on whether the killed node was the home of an intent at that moment. Seed 1 alone had looked like a regression.

In a second profile with processes, on a machine as overloaded, the passes had 2.8% of the counter's loop. That loop used 0.73 cores, and the others 0.48 to 0.60; other changes
of the loops lie between the two runs. The run committed 48,285 adds/s with no failure and verified, but its commit p99 was 856 ms, and the generator's lag voided it.

## Merging more reads at the entry nodes

On sixty real machines, the busiest node served six times the mean node's reads. Equal reads already share a call if they reach a loop in one turn. The commit "Let a read join an equal call whose frame has not left"
extends that to the link interval. It delays nothing, and is strictly serializable for the same reason: the call leaves after all of its readers have arrived. **It gained too little, and was reverted.**

`tools/growth/run nodes=60 shards=120 clients=60 rate=40000 packet_us=60 rtt_us=2000 spread=1.5 period_ms=1000`, in the fourth second:

| | Read calls/s, all shards | The viral counter's loop | Read p50 / p99, ms | Save p50 / p99, ms |
|---|---:|---:|---|---|
| One turn | 92,193 | 63% | 45.8 / 106.4 | 48.9 / 72.5 |
| Until the frame leaves | 87,533 | 61% | 45.1 / 107.1 | 48.4 / 72.2 |

Merging per turn already limits the calls to the clients' packets, and the merged calls shared their frames anyway. Reads of several shards have different snapshots, and cannot merge at all.
[Moving the loop's other leaders away](even-loops.md) gained far more, on nine nodes. Ten times as many reads of the counter were not simulated.

Two other designs were not built. A read that waits for the reply to an equal call would merge more, at up to twice its latency. Merging in the Java client would help a
load generator, which sends thousands of such reads a second, but hardly an application server that sends sixty.
