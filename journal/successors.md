# Choosing a leader's successor

## Problem

Two bugs had one root: a loop's reported load did not say what a leader would cost there.

- [H215](bugs/H215-starved-host-overloads-its-neighbours.md): on sixty machines, one or two starved nodes made all refusals, and never counted as slow.
- [H330](bugs/H330-rolling-restart-fails-saves-at-the-peak.md): a drain gave the hot shard to the process that had just restarted, because it looked idle.

Four places chose a successor, and only one of them looked at loads or at suspect replicas. All now pass `SuccessorSelector`; Raft asks it through `SuccessorChooser`.
[leader-placement.md](../docs/leader-placement.md) has the resulting rules.

## Questions for real machines

1. Three two-core machines at 60% of their capacity: does a rolling restart, or 16 busy loops on one of them, fail saves, before and after? The simulation only models a cold process.
2. Fifteen four-core machines at 40,000 saves/s, with a continuous backup: does a rolling restart of all nodes fail saves?

## Starved leaders

Four rules each kept a starved leader in place.

| Rule | Why it failed | Now |
|---|---|---|
| Load is utilization plus lag | A loop that waits for a core is saturated at a utilization of 0.55. With a lag of 0.6 that made 1.15, under every threshold | A late timer counts as busy time: that loop has 1.6 |
| Steal is compared with the upper median of the peers | In a triple, that is the worse of two | The CPU share is compared with each peer |
| A loop keeps its most expensive shard, unless it runs for under half of the time | On sixty machines that is its only shard, and the refusing loops ran for 55 to 64% | Only a hot shard stays, and not on a starved loop. Call rates in the reports tell which is hot |
| A target's load plus the cost must stay under 1.2 | One shard of three costs 0.6 to 0.8, so no target qualified | An overloaded or starved loop compares the two tick intervals |

| Option | Assessment |
|---|---|
| Call a node slow beside its best peer | Not built. Two of three could then fail `/readyz`, and each drain of their peers would be refused |
| Read each thread's wait for a core from `schedstat` | Not built. Most of that wait is the node's own tunnel and compaction, so it follows the leaders |
| Move replicas off a starved host | Not built. Steal changes within a minute, and a move takes longer |
| **Compare pairs in the balancer** | Chosen. It needs no new state of a node |

`StarvedLeaderTest` has one triple with one shard for each node. These are single deterministic runs, with early versions of the change.

| Case | Before: failed saves; p99 at the end | After |
|---|---|---|
| 70% of the capacity. The viral counter's host withholds 40%, and a second one 21% | 819; 427 ms | 0; 123 ms |
| The same at 2% of the capacity | 0; 45 ms | 0; 34 ms |
| 65%, offered at once to a node with half the speed and no steal | 1,626 | 662 after three rounds of 1 s, and 391 after one. None if the load precedes the fault |

Wrong guesses:

- **Adding a cost to a load above 1.** Loads end at 2, so 1.2 + 0.7 exceeded the 1.89 of a loop whose ticks were nine times too far apart. The first version moved nothing.
- **A saturated loop shows its share at once.** With a fall within 0.5 s, a flush beside a compaction made healthy two-core nodes hand over all their 11 and 21 leaders in turn. Only steal time now acts that fast.
- **A congested loop should move after one round.** It then gave a leader to a node whose disk had just become slow, because that node's load had dipped. It waits for two.

## Slow start

The former slow start counted leaders, was kept by the observers, and applied only to balancing. A process now reports its own progress, and the limit is in cost.

| Version | What happened |
|---|---|
| Time as a follower counts half | In the simulation, the first round gave a restarted node 13 of 25 leaders. The clock now starts with the first leader |
| A fixed 40 s | On two cores, the compiler still took 0.2 to 0.3 of a core after 80 s, and the node was saturated with 5 of 60 leaders. Saturated time now counts a third |
| The target's current load | A cold loop alternates between 0.5 and 1.7, and got 11 leaders in one dip. Reports have at least the mean of 3 s, and costs count up to fourfold |
| Backoff ranks last | A drain gave 60 of 61 groups to one node. Backoff now adds 0.4 |
| A drain uses any target with room | The second drain put a whole triple's leaders on the one warm node, whose loops showed 0.6 to 1.6 while it refused 5,600 requests a second. A drain now waits for the slow start's end |
| A cold loop sheds load like any other | One shard saturates a new process for about 10 s. It gave that back after 2 s, its compiler went idle, and this repeated up to five times. It now keeps its only leader |

In `RollingRestartTest`, a process's work as a leader takes four times as long at first, and is normal after 25 s as a leader. The former code fails 4,779 requests there, and this one none.

## Real machines

The network is a tunnel on the machines' own cores, and processors differ by up to a factor of two. **Each row is one run,** and every completed run verified.

### Three machines with two cores

Each ran `cedarleaf` at 60% of its own closed-loop capacity, which was 8,500 to 11,200 saves/s. All nodes were restarted in turn, each as soon as the previous one was ready.

| Build | Machines | Failed saves: 16 busy loops for 30 s | Rolling restart | |
|---|---|---:|---:|---|
| Before | A | 0 | 71,409 | All from the third drain on. The starved node already led nothing, since its host had steal |
| First version | B | 0 | 185,994 | `node drain` ran on the node, and took half of its cores |
| Lag as busy time | B | 0 | 39,212 | All after the third drain |
| The same | A | 0 | 47,751 | One host withheld 0.7 of its 2 cores throughout |
| Projected costs, saturated time | B | Not run | 95,486 | Most after the third drain, which ended at its limit of 105 s |
| The drain waits | B | Not run | 20,783 | During the third drain, which took 94 s |

**The rolling restart misses its goal there, and these runs show no gain beyond their noise.** In set B, the third machine led 58 groups at a load of 1.1, while the first, still warm, had 1.0 with 18.
So the two that remain during the third restart hardly have 60% of the capacity even when warm. For over a minute they also spend 0.2 to 0.45 of a core on the compiler, and 0.15 on filling the record index.
The busy loops failed no save before or after, so the 35,164 failures of a tester's local run were not reproduced.

### Fifteen machines with four cores

Three zones, 60 shards, `cedarleaf --viral-rate 5000` at 40,000 saves/s on a million notes, and a default continuous backup. A restart *by zone* follows [upgrades.md](../docs/upgrades.md), and restarts the replicas of every shard one right after the other.
There is no run of the former code beside these; a tester's two runs of one triple, without a backup, failed 13,344 and 60,735 saves.

| Build | Order | Failed saves | When |
|---|---|---:|---|
| A drain uses any target with room | By zone | 91,722 | Two thirds after the second drain, on the one warm node. A quarter when the hot shard moved in the third |
| The drain waits | By zone | 69,785 | 5 at the load's start, and the rest from the hot shard's move in the third drain on |
| The same | By node | 17,000 | Stopped after 10 of 15 nodes, for the next build. Not verified |
| The same, with [later shedding](flow-control.md) | By zone | **0** | The drains took about 4, 52 and 56 s. The worst 4 s had a p99 of 5.5 s |
| The same | By zone | **11,078** | During the third drain. A restarted node of the viral counter's triple was marked slow four times, and it and its neighbour refused. The machines were released before the verification |

**So the goal, no failure in three runs, is missed:** the final build met it in one of two. Its backup had no gap, but lagged by up to 79 s. In the first row, a script of mine deleted old archive files, which restarted the full backup.

## What stands in the way

1. **A new process is saturated by one shard for about 10 s.** Its loops then have loads of 1.5 to 1.9, while the compiler takes a core. Slow start limits that to one shard for each loop, but that shard's saves wait for seconds, and the node can count as slow. A synthetic warm-up under load would avoid it on four cores, where a follower leaves over a core idle. It was not tried.
2. **The hot shard's triple has little room with one node down.** Where the viral counter moved, its new node had 0.4 idle cores. The store's threads took 0.6 of a core, and the disk threads 0.5.
3. **A draining node accepts nothing back,** so two saturated successors get no relief from it while it waits.
4. **Leaders cannot leave their triple.** A starved host's shard needs a neighbour with room.
5. **A host with moderate steal keeps a hot shard.** On sixty machines, a steal of 0.5 to 0.7 cores made the viral counter the p99. By estimate that is 85% of a peer's share, above the threshold.
6. **A node of 0.8.0 drains by its own rules,** so the upgrade from that release does not wait for a slow start.
