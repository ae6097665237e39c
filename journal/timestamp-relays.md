# Timestamp relays

Since [timestamp-latency.md](timestamp-latency.md), only clusters of over 72 nodes have relay nodes.

## Problem

Every event loop asked the oracle's leader and one follower for ticks, with two requests in flight while it
had callers. The oracle's load therefore grew with the number of loops. At about 30 µs of CPU for a small
packet, it needed more than a core from 60 nodes on, and during its own failover every node resent to all
three replicas each 20 ms.

All figures are from `cedartx simulate scale` with 2 ms round trips and two reads per save, one run each; a
run is deterministic. They are counts and simulated times. The simulator has no CPU model.

## Options

| Option | Assessment |
|---|---|
| A lease, so that a node reuses a recent tick | Not built. No safety argument here uses a clock. |
| Only merge the loops of a node | Built, as the first level. It does nothing for nodes with one loop. |
| Only pace the requests | Not built. For 6,000 requests a second, 1,000 nodes would each ask every 167 ms. |
| A tree with a fixed fan-in of 12 | Not built. 1,000 nodes need three levels, and so one more round trip. |
| One level of about √n relays, paced by fan-in | Chosen. One extra round trip at any size. The wait for the next request grows with √n. |

## Result

Before is `02e73ff`, and after is `5c33a09`, which changes nothing else about frames. It bounded the rate at
8,000 requests a second.

| Cluster and saves/s | Oracle's requests/s | Tick frames per save | All frames per save | Save p50, p99 in ms | Read p50 in ms |
|---|---|---|---|---|---|
| 6 nodes x 3 loops, 40,000: before | 13,698 | 0.86 | 11.3 | 10.9, 12.2 | 8.3 |
| after (loops merged, no relays) | 4,798 | 0.33 | 10.9 | 10.9, 12.2 | 8.5 |
| 60 nodes, 40,000: before | 52,488 | 5.13 | 26.6 | 10.6, 11.3 | 7.9 |
| after | 4,887 | 1.62 | 20.8 | 11.1, 13.1 | 11.6 |
| 120 nodes x 3 loops, 400,000: before | 319,700 | 3.06 | 21.5 | 10.9, 12.7 | 8.2 |
| after | 6,300 | 0.31 | 16.7 | 11.8, 13.7 | 12.2 |
| 1,000 nodes, 5,000: before | 15,217 | 12.08 | 57.2 | 10.4, 10.8 | 7.3 |
| after | 6,715 | 10.88 | 55.6 | 11.3, 15.3 | 12.3 |

More frames go than the ticks' own, because a shard leader confirms its leadership once for each new tick
that it reads at: at 60 nodes, appends without entries fell from 2.2 to 1.1 per save. Over the two seconds
after the loss of the oracle's machine at 1,000 nodes, its busiest replica got 36,657 requests a second before,
and 5,500 after.

The cost is 4 to 5 ms for a read, so clusters of up to 12 nodes use no relays. At 1,000 nodes the oracle's node
still had 17,836 frames a second in and out, which at 30 µs each is over half of a core. The bound was
therefore lowered to 6,000; at 40,000 saves/s the node now has 13,940.

## The least interval between a node's requests

60 nodes at 40,000 saves/s:

| Interval | Oracle's requests/s | Frames per save | Save p50, p99 in ms | Read p50 in ms |
|---|---|---|---|---|
| 2 ms (chosen) | 4,887 | 20.8 | 11.1, 13.1 | 11.6 |
| 3 ms | 3,290 | 19.3 | 12.3, 14.9 | 13.1 |
| 4 ms | 2,467 | 18.4 | 13.6, 16.7 | 14.7 |

At 2 ms the tick mostly arrives within the validation's two round trips. Beyond that, each millisecond of
interval costs almost two at p99, because a caller waits at its node and again at the relay.

## Details that follow from the design

- Requests are spaced by time. A limit on the number in flight lets them leave together and then wait together.
- A reply also ends the earlier requests of its loop. So only the newest is resent, and a relay keeps one call
  per requester, which bounds its queue while the oracle is down.
- A requester cannot tell a dead relay from an oracle without a leader. If it went to the oracle after one
  timeout, all nodes would do so in every failover, so it tries all relays first. The price is one timeout per
  dead relay in a row: 20 ms, rising to 200 ms at 1,000 nodes. If all 32 relays of such a cluster failed and the
  oracle did not, a node would wait 6.4 s once.
- Any node relays for whoever asks. Nodes with different maps can ask each other in a cycle, which the timeout ends.

## Checks

Three rule-removal patches cover the new rules, and a scripted test catches each. Random simulation also
catches the two that affect the order of ticks, though rarely: `transaction-timestamp-relay-order` in 2 of 300 seeds,
and `transaction-timestamp-later-round` in 1.

Merging the loops adds two thread handoffs to a tick. Three real nodes with three loops each ran `cedarleaf` at
2,000 saves/s on loopback, six times alternately, while other work kept the 32 cores at a load average of 20 to
150. Server CPU per save was 2,228 to 2,946 µs before and 2,175 to 3,498 µs after. One run of each version fell
behind and failed saves, and all verified. The noise hides any difference. These runs did not use relay nodes.
