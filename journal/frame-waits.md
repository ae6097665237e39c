# Why validation grows with the load on sixty machines

## Problem

On sixty machines with release 0.8.0, a validation took about 8 ms at 40,000 saves/s and 53 ms at 300,000, while the floor hardly moved and the machines were a third idle.

## Questions and method

One machine cannot answer these, because its packets are cheap. Each was written down before its cluster was started.

1. At 300,000 saves/s, how much of a validation is the wait for frames, and what holds the delay there? Which other rule for frames is faster, and at which cost in CPU time?
2. Below saturation, what do prompt replies, one hop, shorter intervals for clients and rounds, a reserved core and the loop's scheduling priority each gain?
3. With all of the release's changes: the ratio to the floor at 40,000 saves/s, and the rate at which saves fail, beside the build before them. [time-breakdown.md](time-breakdown.md#release-090) has the answer.

The machines and the load are those of [time-breakdown.md](time-breakdown.md#method), with the client's default batch delay. The floor and the traced saves come from a further machine without other load.
Variants took turns in random order within one run, for 6 s each, of which the first second was dropped. The switches of run 2 are the reverted commit "Prototype variants of the frame rules and of thread priorities".

| Run | Build | Generators | Notes | Verified commits |
|---|---|---|---|---:|
| 1 | 87b29500 | Eight | 2 million, preloaded | 76 million |
| 2 | c89bd4fd with this page's first two changes | Seven | 2 million, not preloaded | 47 million |

**These hosts were slower than those of the first measurement:** the floor's p50 was 14 to 20 ms instead of 11, and a loop ran for 65% of the time at 160,000 saves/s instead of at 300,000.
In run 2, one generator lost 2 to 4 of its eight cores to steal. It made the p99 of every window, so only that run's p50 is used.

## The causes

| Run 1, default settings | 40,000/s | 160,000/s | 300,000/s offered, 275,000 committed |
|---|---:|---:|---:|
| Commit p50, ms | 38 | 94 | 309 |
| The floor's p50 | 18 | 16 | 20 |
| `validation`, p50 | 16 | 56 | 139 |
| `replication`, p50 | 6.6 | 13 | 52 |
| A reply's wait for its frame, mean of each hop | 0.3 | 7.0 | 6.3 |
| The round trip between loops, 70th percentile | 7.4 | 13 | Over 23 |
| Frames sent by a node each second | 5,600 | 3,600 | 2,800 |
| Records that it forwards each second | 110 | 2,985 | 74 |
| The loop: turns a second | 2,100 | 1,200 | 435 |
| Running, and waiting for a core | 46%, 24% | 65%, 20% | 76%, 17% |
| Idle cores | 1.4 | 1.4 | 1.2 |

1. **Above the peak, the links are at their longest interval.** Sixty nodes need 4,900 frames a second at the longest delay of 24 ms, and replication 2,400 more, so the rate of 6,000 cannot be held.
   The mean node asked for 12 ms, but a link takes the longer of its ends' intervals: those without replication sent 42 frames a second, or one in 24 ms.
2. **A validation waited for that interval twice,** with its call and with its reply, and a commit waits for the slower of two.
3. **Two hops made it worse.** The 5% of the nodes that asked for them were the busiest, and so caused a quarter of the paced records to be forwards. At 230,000 saves/s there were two forwards per save, on loops that had no time to spare.
4. **The idle third is not the loop's.** A loop's running time understates its load: it also waited for a core for a fifth of the time, behind the tunnel's threads, while other cores were idle.
   At 300,000 saves/s it never slept. The turns of the refusing nodes took 10 to 25 ms, and each hop of a commit waits for one.

## A model of one link

Two nodes send each other 90 validations and 27 reads a second, as at 160,000 saves/s. A hop takes 2 ms and replication 7 ms, so the slower of two validations takes 12 ms without any delay.
Cells are the frames a second in one direction, and that time's p50 in ms.

| Interval, ms | Everything waits | Replies to validations do not wait | They wait a quarter | The interval is divided by the number of waiting records |
|---:|---|---|---|---|
| 8 | 115, 20 | 140, 16 | 139, 16 | 141, 16 |
| 16 | 62, 31 | 87, 21 | 84, 22 | 104, 19 |
| 24 | 42, 42 | 56, 25 | **57, 25** | 87, 21 |
| 40 | 25, 70 | 45, 29 | 45, 30 | 69, 24 |

The calls of one frame share a log entry, so their replies are ready together, and waiting merges nothing. Their frame also takes the calls that wait in the other direction, so two busy nodes send in turn, at the pace of their replication.
The old rule needs 81 frames for those 25 ms. A quarter of the interval costs nothing against no wait, and keeps a bound on the frames.

The simulation agrees. `tools/growth/run nodes=60 shards=60 clients=8 rtt_us=3000 rate=160000 frame_rate=6000 packet_us=20 periods=2 period_ms=500`, second period:

| | Save p50 / p99, ms | Frames | Mean loop |
|---|---|---:|---:|
| One hop | 61 / 87 | 111,237 | 42% |
| One hop, prompt replies | 45 / 67 | 135,341 | 45% |
| Two hops | 42 / 64 | 106,795 | 50% |
| Two hops, prompt replies | 42 / 60 | 111,525 | 48% |

It is wrong about two hops: it charges 3 µs for a forwarded record, has no tunnel that pays for its bytes, and lets all nodes change together.

## Each change on real machines

Run 2. Each row adds to the one before, down to "One hop". Cells are the three windows' p50, in ms.

| 160,000 saves/s | Commit | `validation` | `replication` | Frames sent/s | Verdict |
|---|---|---|---|---:|---|
| As in 0.8.0 | 88, 93, 101 | 47, 55, 66 | 12, 13, 14 | 3,800 | |
| A reserved core | 77, 85, 79 | 40, 44, 43 | 9, 11, 9 | 4,900 | **Kept** |
| Prompt replies | 76, 84, 79 | 37, 42, 37 | 10, 11, 11 | 5,200 | **Kept.** Within the noise beside two hops, as in the simulation. One hop needs it, which only the model and the simulation show |
| One hop | 75, 71, 76 | 36, 35, 36 | 11, 11, 11 | 5,000 | **Kept** |
| Also a third of the interval for clients | 73, 81, 75 | 35, 38, 35 | 11, 12, 11 | 5,200 | No gain: the generators' tunnels queue instead |
| That, and rounds a twelfth of the delay apart | 72, 77, 72 | 34, 37, 37 | 10, 10, 10 | 5,100 | Within the noise |
| That, and prompt replies to reads and forwarded commits | 71, 75, 71 | 34, 36, 34 | 10, 11, 10 | 5,800 | Within the noise, for 14% more frames |
| Instead, the loop at nice -10 with a time slice of 100 µs | 73, 81, 72 | 35, 37, 38 | 10, 11, 11 | 5,000 | No gain. Its wait for the core did not fall |
| Instead, a delay of at most 12 ms | 78, 77, 86 | 36, 35, 37 | 13, 12, 14 | 6,100 | Worse: the round trip grows by what the wait shrinks |

At 230,000 saves/s, `validation` took 81 ms as in 0.8.0 (one window), 54 to 61 ms with the reserved core and prompt replies, and 40 to 45 ms with one hop and the shorter intervals for clients and rounds.

| 40,000 saves/s | Commit p50, ms | Divided by the floor's | The loop waits for a core |
|---|---|---|---:|
| Run 1: as in 0.8.0 | 37.6 | 2.07 | 24% |
| No delay | 36.1, 36.4 | 1.92, 2.05 | 23% |
| A reserved core | 36.9, 35.8 | 1.89, 1.96 | 20% |
| Both | 34.6, 34.3 | 1.73, 1.89 | 19% |
| Run 2: as in 0.8.0 | 34.8, 31.0, 31.2 | 2.42, 2.30, 2.31 | 26% |
| A reserved core and prompt replies | 29.3, 29.2, 28.8 | 1.96, 2.02, 1.88 | 20% |
| Also the loop at nice -10 | 31.2, 31.4, 27.6 | 1.93, 2.06, 1.86 | 19% |
| Instead a time slice of 100 µs | 31.1, 30.5, 28.5 | 2.16, 2.10, 1.84 | 19% |

Run 1 lists only the windows that had a floor and the right rate. A part of the gain in the ratio is a floor that rose by 1 ms, since the node's other threads then share three cores with the tunnel and the probe.

### Wrong guesses

- **The limit's hysteresis is not the cause.** A lower limit moves the wait into the tunnel and the turns, as [it did before](time-breakdown.md#sixty-machines-200000-savess).
- **Run 1 tried nine rules for frames at 300,000 saves/s, which these hosts could not hold.** All had a p50 of 240 to 400 ms, so that part says little about frames. It does show the capacity:
  the nine windows with a reserved core committed 271,000 to 303,000 saves/s, and the others 238,000 to 278,000. At 400,000 offered it was 340,000 to 345,000 against 269,000 in one window, with other frame rules too.
- **Sockets are a small part of a saturated loop:** it spent 8% of its time sending, at 23 to 30 µs a frame. A thread for the writes was not built.

## Decisions

| Change | Cost |
|---|---|
| A reply to a validation waits for a quarter of the link interval | Up to a fifth more frames at the longest delay. None while there is no delay |
| A loop considers two hops only if its direct links would exceed 1.5 times its frame rate at the longest delay | The threshold lies between two measured points: sixty 4-core machines lose by two hops, and [sixty 2-core ones gained](frame-pacing.md#real-machines). 81 and 99 machines now use one hop, and were not measured again |
| [Cores are reserved beside other processes](core-reservation.md#beside-a-tunnel) | See there |

The estimate of two hops now counts the replies' frames on direct links, by the simulation's factor of 1.2. Without that, `AggregationTest` failed with 209 distant links of the permitted 199.
Its loops' estimates lay between 0.81 and 0.97 around the threshold of 0.85, with either rule for replies, so it had passed narrowly. The test was not changed.
