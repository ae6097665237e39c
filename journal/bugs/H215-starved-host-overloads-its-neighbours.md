# H215: a starved host keeps its leaders, or overloads the two nodes that share its shards

Partly open. **Found by** the runs on sixty and 81 machines, and again by a tester, a model.

**Symptom.** From 200,000 saves/s on sixty machines, one or two nodes with a steal of 0.7 to 1.7 cores made all refusals, and never counted as slow. On 81, two nodes made 61% of the refusals, while the mean machine had 1.4 idle cores. See [the runs](../time-breakdown.md#what-stands-in-the-way).

**Cause.** A loop's load left out its wait for a core. A node was compared only with the worse of its two peers, kept its only shard, and found no target under the limit. A snapshot also pinned its sender's leaders.

**Fix.** A late timer counts as load, and a loop compares its CPU share and its delay with each peer. An overloaded loop ignores a snapshot. See [successors.md](../successors.md#starved-leaders).

**Tests.** `StarvedLeaderTest`, and `BlockedMoveTest#movesLeadershipOffAnOverloadedSenderOfASnapshot`.
`LoadPlacementTest#movesOtherLeadersAwayFromASaturatedNodeThatSharesItsCore` required the hot shard to stay on a node that runs for 44% of the time, which is this bug. `#movesAllLeadersAwayFromASaturatedNodeThatSharesItsCoreAndThenRests` replaces it.

**Open.** Leaders can move only within their triple, so both neighbours can still overload. That needs [wider placement](../growth.md#not-built-and-not-run).

`StarvedTripleTest#failsNoSaveIfBothPeersOfAStarvedNodeHaveWeakHosts` is an expected failure. Six nodes run at 70% of their capacity. The viral counter's host withholds 80% of the time, and the hosts of its two peers 35% each. On five seeds, 3,306 to 4,342 of about 14,000 saves failed. None did with the two weak hosts in the other triple, so the cluster has the capacity.

Single runs on nine nodes with 27 shards showed two more things:

- One starved node between healthy peers failed no save, at up to 90% of the capacity. So the test needs the weak peers.
- With those three hosts at 80% of the capacity, a map that gives each node six peers still failed about 1,400 saves, against 6,600 with triples. The starved node still shared the viral counter's shard with both weak hosts, so a fix may have to move replicas too.
