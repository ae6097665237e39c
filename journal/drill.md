# Why saves fail when one machine does

## Problem

The goal is no failed save in any single-machine event at 60% of the capacity. [partial-failures.md](partial-failures.md) had measured the misses by hand on real machines.
`cedartx drill` now runs all events with one command. The machine had a load average of 55 to 130 on 32 cores, and one closed loop varied from 6,000 to 14,700 saves/s
from second to second. So the causes below were traced in the simulation with CPU costs, by grouping each failed request by its message.

Nearly every failed save was a *refusal* of a request that had 7 s of its timeout left. Almost none had timed out.

## Cause 1: a moved backlog looked like overload

After all disks had stalled for 2 s at 1,000 saves/s, 2 of 6 seeds failed 804 and 1,035 saves. `OverloadTest` had passed by its seed. A trace of the `OverloadDetector` showed two errors.
One loop received the whole cluster's backlog within three periods, which counted as growth. And its peak rate had decayed to 40 requests a period during the stall, where it
could finish 400, so 750 requests counted as 4.7 s of work.

| Version | Seeds that fail saves after the stall | p99 under three times the capacity |
|---|---|---|
| Before: shed after 750 ms of accumulated work | 2 of 6 | Up to 2.5 s, and normal 1 s after the end |
| Shed only if the least growth of 3 or 4 periods would use up the timeout in 3 s | 0 of 6 | **Up to 6.3 s**, and `OverloadTest` failed its recovery |
| The same, and the queue's bound no longer follows a draining queue | Not run | Up to 8.2 s. Undone |
| The least growth of 2 periods, over 6 s | 2 of 6, the same failures | As before |
| And no projection for 3 s after a stall | 1 of 8 | As before |
| **And no growth counts for 3 s after a stall** | 0 of 6, the two earlier seeds included | Not rerun; `OverloadTest` passes |

I had expected the slope alone to tell a fault from overload. It cannot: a moved backlog grows a queue exactly as fast as three times the capacity does. Only the stall before it differs.
The slope stays for the mild deficits of a cut link: alone, it took 10 s of such a cut from 693 failed saves to 4.

**Cost.** A lasting overload of 10% now queues requests for up to 5 s before the first refusal, where it was 750 ms. For 10 s after a refusal the old threshold applies.

## Cause 2: the client resent a backlog that was being forwarded

When a shard's leader changed, the Java client resent each call that had waited for 500 ms, although the former leader was forwarding it. It now does so only if that shard's forwarded
calls get no answer for 500 ms. This went in together with the fifth version above, so its own gain was not measured.

## Cause 3: refused reads shed saves

Nine simulated nodes at 70% refused reads of the viral counter even without a fault, and no commit. Yet saves failed, all with "the client sheds load": the client had one bound for
a node's reads and commits. With a bound for each:

| Event | Failed saves before | After |
|---|---:|---:|
| Pause of the oracle's node | 89 | 0 |
| Slow disk | 287 | 0 |
| Cut link | 245 | 0 |
| Kill of the viral counter's node | 398 | 344, now refused by the nodes |

The kill remains: its p99 rose from 2.5 to 9.5 s, probably because the reads that no longer shed saves saturate the counter's new leader. The two runs also differ in their warm-up.
A closed loop overstates this cluster's capacity, since it counts saves while its reads are refused.

## Cause 4: a relay for a third of the cluster

With one of three links cut, the third node forwarded 2,800 records a second and saturated: 750 of 842 saves/s. Balancing then moved its leaders to both ends, which raised that to 4,600.
If the end with the higher ID leads nothing, 1,500 remain. A cut of 20 s went from 96 failed saves and a p99 of 9 s to none and 250 ms.

The rule applies only with three members. With more, one link carries less, and a cut between two zones would make nearly all of their nodes yield.

**Still open.** With six shards, no reads and 70% of the capacity, goodput stays at 680 of 1,241 saves/s after the move. The latency is 240 ms, which fits credits that sit at their minimum
because the relay's turns are long. `OverloadTest#failsNoSaveNearCapacityWhileALinkIsCut` remains an expected failure.

## Results in the simulation

Three nodes, 12 shards, a cost factor of 30, two reads for each save, and 842 saves/s, which is 60%. The faulty node leads the viral counter and the oracle. Faults last 10 s, and a
restarted node is up to four times slower for 6 s. One seed. No request failed. The p99 is that of the saves that started in a second, and was 92 ms before.

| Event | Worst p99, ms | p99 from 5 s in, ms |
|---|---:|---:|
| Kill, wipe | 870 | 66 to 183 |
| Power loss, pause | 1,065 | 66 to 219 |
| Isolation from its peers | 1,030 | 66 to 176 |
| Eight times slower CPU | 2,054 | 68 to 196 |
| Restart | 450 | 64 to 152 |
| 80 ms more round trip | 246 | 240 |
| Cut link | 1,800 | **220 to 250** |
| 200 ms for each disk task | 497 | **490** |

The bold figures miss the goal of twice the earlier p99. The slow disk's node keeps its leaders, by my reading because no other loop is under the load limit for an evacuation. Before that limit, the p99 was 70 ms after 2 s.
The kill's 870 ms came from my script, which reported the refused connection before the node's last frames had arrived. Those frames restore the leader, and the followers then wait for an election timeout. With the report 50 ms later, four seeds had 270 to 320 ms.

## Results on real processes

[fault-testing.md](../docs/fault-testing.md#the-drill) has the table. The runs at 60% and at 2,500 saves/s preceded the fixes of causes 3 and 4.

| Observation | What is known |
|---|---|
| A kill at 60% failed 97,290 saves, and the next one none | Before the kill, that rate already had a p99 of 1.1 s. Two nodes then committed 3,400 to 7,800 of 7,000 saves/s, and as few as 840 once the backlog was 7 s old. Whether the machine or the backlog caused that drop is not known |
| With all four fixes, a kill at 60%, which was about 8,800 saves/s, failed about 101,000 | The failover failed none, and its backlog was gone after 4 s. The failures began about 10 s after the kill, when the node restarted, and lasted 30 s. Other tests of mine started at about that time, on shared cores. I stopped the run before its history was checked. **Repeat this first on an idle machine** |
| The p99 is high while a node restarts | The new JVM's warm-up and compilers share the machine with the other nodes and the generator. These runs cannot separate that from the product |
| A wiped node was ready after 75 s, and the p99 reached 3.7 s | Its warm-up of 15 s starts only after the catch-up |
| A fourth node with 12 replicas to receive was not balanced in 300 s at 2,500 saves/s | The load average was 120, and the build preceded the overlapped comparisons of moves. A later build moved 6 in 21 s at 1,000 saves/s |

The earlier drill covered only membership changes, on four or five nodes with the profile `viral`. One run each at 2,000 saves/s on 14 cores had no client error. `rebuild` took 19 s, `grow` 16 s and
a restart of all four nodes 50 s, and their worst seconds had 77%, 99.5% and 96.5% of the offered load.
