# Parallel commit against the single flip

## Problem

A save takes four round trips: the client's, the call to the participants, their replication, and the replication of the flip. Parallel commit overlaps the last with the middle two, but spreads the commit point over every intent. One commit point is a requirement, so the question is what the flip costs.

## Decision

Keep the flip. **It costs one round trip: a commit takes 9.1 ms instead of 7.0 ms** in the simulation at 2 ms round trips. Parallel commit writes 22% more log entries, makes reads of the viral counter 0.5 ms slower, does not shorten any outage, and needs a recovery procedure whose fence our random tests do not check.

The variant is commit `6f1502c` (410 added lines), which the next commit reverts.

## The variant

1. The home leader sends the validations and fetches a tick, as for the flip.
2. When the tick arrives, it validates the home steps and replicates a `STAGING` record with those steps, the participant list and `min_commit_timestamp = max(tick, floor + 1)`. The tick and this entry take two round trips together, as a validation does. Fetching the tick before the validations would have gained nothing.
3. Once the record and all intents are durable, it acknowledges. The commit timestamp is the highest `min_commit_timestamp` of the record and the intents. It is at least a fresh tick, which keeps real-time order, and it depends only on durable data.
4. It then replicates `COMMITTED`. Participants resolve only after that, because a recovery must still find their intents.

**Recovery.** A new home leader sends a fence to each participant of each `STAGING` record that it inherits. The participant replicates the fence, refuses that attempt from then on, and reports whether it holds the intent. If all do, the leader commits at the same timestamp. If one does not, it removes the record and a retry starts a new attempt. Status queries, aborts and inspections wait for this. The outcome therefore needs the participants as well as the home.

**No pushes.** A reader cannot push a `STAGING` attempt, since a recovery could not recompute the timestamp. It waits, or ends the attempt after 50 ms. Ending one takes a replicated entry, where the flip only changes the leader's memory.

**Fallbacks to the flip:** single-shard commits, every attempt after the first, and an attempt whose participants have all answered before the home steps pass.

### How far it is tested

`bin/cedartx simulate --seeds 1..3000` passes on `6f1502c`. Those runs had 395,551 parallel commits, 6,817 ended `STAGING` attempts, 1,201 recoveries that committed and 719 that did not.

- **With the fence check removed, the same 3,000 seeds also pass.** The check refused only 59 validations in them. The fence rests on reasoning: without it, a deposed coordinator can collect a late reply and acknowledge an attempt that the recovery has discarded.
- A timestamp offset overflowed once, so that path is barely exercised.
- On an earlier base, 1 of 3,000 seeds (1052) timed out in a replica move, with no wrong answer. It passed after a rebase that included a change to replica moves.
- The scripted tests, the mutation patches and the model were not adapted to the variant or run on it.

## Method

```sh
tools/tradeoffs/run simulated note 1  # simulated|processes, the home, the seed
tools/tradeoffs/run processes note 1 LIBRARY_DIRECTORY  # a build of another commit
```

Both modes use 5 nodes with one loop each, 60 shards and three replicas. The builds were commit `304ae51` plus the tool, with and without the variant. The sides ran alternately with seeds 1, 2 and 3, and **each cell lists all three runs**. Times are in milliseconds, from the client call to its result; a failed request counts as ∞. Every run passed its history check or verification.

| | Simulation | Processes |
|---|---|---|
| Load | 4,000 saves/s shaped like `cedarleaf`. Every save is a new user's, and stalls last 0.1-1 s | `cedarleaf` at 200 saves/s, after 10 s of warm-up |
| Network | Exactly 1 ms each way, client links included | A loopback proxy that adds 1 ms each way to every peer and client link. It is the tool's own, since the fault harness's proxies carry only peer frames |
| Other delays | Up to 0.2 ms per disk task and 0.1 ms per loop task; no CPU limit | A shared 32-core machine at a load average of 27-121; JIT limited to C1 |
| Steady window | 2 s | 10 s |
| Leaders killed | One node is killed, which leads a fifth of the shards; 2 s | The same; 4 s |
| No majority | A second node is killed, so 24 shards have no majority; 3 s | The same; 4 s, and then the time to restart |

The two nodes are chosen so that the oracle and the viral counter's shard keep their preferred leaders and their majorities. The "no majority" rows cover only requests whose own keys are all on healthy shards. A further 20 reads a second of the viral counter use `allow_stale`.

## Simulation

| | Flip | Parallel commit |
|---|---|---|
| Commit p50 | 9.1 / 9.1 / 9.1 | 7.0 / 7.0 / 7.0 |
| Commit p99 | 9.7 / 9.6 / 9.6 | 8.0 / 8.1 / 8.1 |
| Read p50 | 7.2 / 7.2 / 7.2 | 7.2 / 7.2 / 7.2 |
| Read p99 | 14.9 / 14.9 / 15.1 | 15.2 / 15.0 / 15.2 |
| Viral counter read p50 | 10.5 / 10.5 / 10.5 | 11.1 / 10.9 / 11.0 |
| Viral counter read p99 | 13.8 / 13.9 / 13.9 | 14.4 / 14.4 / 14.3 |
| Log entries per save | 3.80 / 3.79 / 3.78 | 4.62 / 4.61 / 4.63 |
| Frames per save | 20.32 / 20.53 / 20.40 | 20.88 / 21.05 / 21.09 |
| Simulator CPU per save, µs | 621 / 640 / 622 | 659 / 719 / 613 |
| Leaders killed: longest commit gap on a shard | 697 / 718 / 718 | 698 / 738 / 766 |
| Leaders killed: commit p99 | 593 / 563 / 597 | 592 / 630 / 621 |
| Leaders killed: commit gap on the viral counter | 14 / 18 / 27 | 15 / 19 / 17 |
| Leaders killed: slowest viral counter read | 614 / 545 / 665 | 63 / 64 / 693 |
| No majority: commit gap on the viral counter | 38 / 35 / 38 | 41 / 42 / 57 |
| No majority: commits that failed, % | 1.0 / 1.1 / 0 | 0.8 / 1.1 / 1.3 |
| No majority: viral counter read p50 | 1,638 / 1,613 / 1,563 | 1,565 / 1,587 / 1,664 |
| No majority: viral counter reads that failed, % | 1.5 / 1.3 / 0 | 0.6 / 1.0 / 1.5 |
| No majority: `allow_stale` read p50 | 261 / 262 / 262 | 261 / 262 / 262 |
| No majority: greatest staleness | 2,802 / 2,797 / 2,796 | 2,793 / 2,794 / 2,801 |
| Viral shard's leader killed: commit gap on the counter | 676 / 686 / 527 | 635 / 616 / 564 |
| Viral shard's leader killed: commit p99 | 635 / 663 / 580 | 620 / 663 / 567 |

- The gain is one round trip. Intents live as long as before, so reads gain nothing.
- The extra entry is the `STAGING` record. Batching hides part of it at this rate.
- Simulator CPU is the thread time of all nodes, the client and the simulator together, without system calls or RocksDB. Its difference is within its noise.
- With leaders killed, viral counter reads stall for a whole election if a dead home left an intent on the counter. That happened in all three flip runs and in one parallel run, which is too few to tell the designs apart: neither prevents it. In the other two, reads waited about 60 ms, which matches the 50 ms before they may end an attempt that is stuck on a dead participant. The flip pushes such attempts instead.
- With no majority, both designs block strict reads of the viral counter for the whole outage. [home-shard.md](home-shard.md) is about that.

## Processes

The series ran twice. The second, on a less busy machine:

| | Flip | Parallel commit |
|---|---|---|
| Load average | 27 / 70 / 82 | 31 / 86 / 61 |
| Proxy round trip p50 | 2.5 / 2.5 / 2.6 | 2.6 / 2.5 / 2.6 |
| Commit p50 | 15.9 / 20 / 19.8 | 17.1 / 12.4 / 14.4 |
| Commit p99 | 22 / 42 / 30 | 37 / 21 / 25 |
| Read p50 | 10.4 / 13.8 / 12.9 | 14.6 / 10.9 / 12.3 |
| Read p99 | 22 / 34 / 27 | 38 / 23 / 27 |
| Viral counter read p50 | 10.5 / 14.4 / 13.0 | 16.1 / 11.1 / 12.5 |
| Viral counter read p99 | 25 / 40 / 27 | 42 / 23 / 28 |
| Log entries per save | 5.83 / 5.73 / 5.83 | 6.75 / 6.68 / 6.76 |
| Node CPU per save, ms | 17.9 / 15.5 / 19.0 | 15.6 / 14.6 / 23.2 |
| Leaders killed: longest commit gap on a shard | 851 / 868 / 825 | 747 / 785 / 756 |
| Leaders killed: commit p99 | 506 / 532 / 596 | 530 / 531 / 529 |
| Leaders killed: commit gap on the viral counter | 195 / 339 / 225 | 195 / 224 / 182 |
| Leaders killed: slowest viral counter read | 557 / 31 / 31 | 78 / 62 / 74 |
| No majority: commit gap on the viral counter | 501 / 679 / 731 | 559 / 507 / 612 |
| No majority: commits that failed, % | 0 / 0 / 0 | 0 / 0 / 0 |
| No majority: viral counter read p50 | 6,609 / 6,879 / 7,170 | 7,058 / 8,643 / 7,049 |
| No majority: viral counter reads that failed, % | 0 / 0 / 0 | 0 / 24.6 / 0 |
| No majority: `allow_stale` read p50 | 261 / 266 / 263 | 382 / 259 / 352 |
| No majority: greatest staleness | 4,374 / 4,289 / 4,508 | 4,129 / 4,482 / 4,529 |

The machine's load still moves the medians as much as the protocol does: parallel commit was slower in the first pair and faster in the other two. Reads take the same path on both sides, so they can serve as a control. The commit median is 1.48-1.54 times the read median with the flip, and 1.14-1.17 times with parallel commit. CPU per save does not rank the sides.

The first series:

| | Flip | Parallel commit |
|---|---|---|
| Load average | 114 / 65 / 111 | 97 / 87 / 93 |
| Proxy round trip p50 | 3.5 / 2.6 / 3 | 3.7 / 2.7 / 2.5 |
| Commit p50 | 349 / 37 / 176 | 67 / 47 / 26 |
| Commit p99 | ∞ / 87 / 310 | 234 / 220 / 99 |
| Read p50 | 287 / 24 / 123 | 56 / 40 / 21 |
| Read p99 | ∞ / 84 / 341 | 190 / 193 / 85 |
| Viral counter read p50 | 496 / 29 / 187 | 84 / 55 / 28 |
| Viral counter read p99 | ∞ / 90 / 387 | 262 / 267 / 115 |
| Log entries per save | 4.70 / 5.66 / 5.10 | 6.38 / 6.41 / 6.63 |
| Node CPU per save, ms | 7.3 / 14.0 / 8.7 | 11.9 / 12.8 / 15.1 |
| Leaders killed: longest commit gap on a shard | 2,340 / 1,013 / 1,243 | 878 / 1,107 / 873 |
| Leaders killed: commit p99 | ∞ / 560 / 1,112 | 718 / 1,062 / 661 |
| Leaders killed: commit gap on the viral counter | 716 / 222 / 243 | 213 / 368 / 231 |
| Leaders killed: slowest viral counter read | ∞ / 530 / 288 | 216 / 1,133 / 117 |
| No majority: commit gap on the viral counter | 4,825 / 579 / 422 | 968 / 629 / 579 |
| No majority: commits that failed, % | 66.8 / 0 / 0 | 0 / 0 / 0 |
| No majority: viral counter read p50 | ∞ / ∞ / ∞ | ∞ / ∞ / ∞ |
| No majority: viral counter reads that failed, % | 100.0 / 78.9 / 99.6 | 88.0 / 99.6 / 95.0 |
| No majority: `allow_stale` read p50 | ∞ / 273 / 272 | 367 / 308 / 374 |
| No majority: greatest staleness | 6,406 / 4,454 / 4,814 | 4,263 / 4,700 / 4,433 |

**These latencies measure the overloaded machine, not the protocol.** One side's median varies ninefold between runs, and the first flip run was overloaded outright. A trial at 1,500 saves/s, with the full JIT, failed 30% of its saves, and one at 500 had a median of 80 ms. CPU per save is mostly fixed cost at this rate, includes the reads, and falls when the machine is busier. What the runs do show is the extra log entry and the same behavior in an outage.

To lift the round trips above the noise, the runs were repeated with `DELAY_MILLIS=20`:

| | Flip | Parallel commit |
|---|---|---|
| Load average | 117 / 110 / 83 | 121 / 100 / 84 |
| Proxy round trip p50 | 41 / 41 / 41 | 42 / 41 / 41 |
| Commit p50 | 313 / 213 / 181 | 223 / 146 / 148 |
| Commit p99 | 580 / 414 / 215 | 652 / 372 / 384 |
| Read p50 | 260 / 186 / 152 | 222 / 148 / 149 |
| Read p99 | 788 / 446 / 309 | 591 / 305 / 318 |
| Log entries per save | 5.11 / 5.39 / 5.76 | 6.54 / 7.08 / 7.16 |
| Node CPU per save, ms | 10.3 / 11.7 / 14.5 | 10.0 / 16.3 / 14.8 |

The network alone accounts for 160 and 120 ms. Parallel commit has the lower median in each pair. A comparison of latency and CPU at 2 ms on idle machines is still missing.

## Estimate: followers that acknowledge to the coordinator

**This was not built or measured.** It is derived from hop counts, and from the 2.06 ms that one round trip cost above.

A validation takes four one-way hops: to the participant's leader, to a follower, back, and to the coordinator. If followers also acknowledged to the coordinator, it would take three, or two if the coordinator's node holds a replica of that shard. The flip gains nothing, since the coordinator already is that shard's leader.

| Cluster | Estimated commit p50 |
|---|---|
| Today, measured with 5 nodes | 9.1 ms |
| Many nodes | 8.1 ms |
| 5 nodes | 8.1 ms; 7.1 ms for the 36% of saves with a local replica of both participants |
| 3 nodes, where every replica set is local | 7.1 ms, as with parallel commit |

It keeps the single commit point, adds no log entry, and shortens the life of intents by the same 1-2 ms. It adds up to four small messages to a save's eight calls and replies, which mostly share existing frames on a small cluster and not on a large one. Followers would have to decode entries when they append them, and the coordinator would have to repeat Raft's commit rule for another group, including terms, membership changes and recovering replicas. If commit latency has to fall, try this before parallel commit, starting with the local replica, which needs no network message.
