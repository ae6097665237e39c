# Packets between many machines

## Problem

With nine machines, a loop's turn batched enough. With sixty, each pair has about 45 messages a second, so nearly every
message is a packet. The first run on sixty 2-core machines committed about 3,000 of an offered 40,000 saves/s, and 6,000/s
saturated two machines: the oracle's, with 11,000 packets a second in, and the viral counter's, with 8,500. A packet in and
one out cost the machines' tunnel 230 to 450 µs, against the 28 µs that two machines had shown.

Most of those packets were our own reaction to slowness. Every node probed all three replicas of every slow shard each 50 ms,
and resent tick requests each 20 ms.

## Frames per save

`cedartx simulate scale --nodes 60 --rate 40000`, with 2 ms round trips and no CPU cost. The counts are deterministic. Each row
adds to the one before.

| Change | Frames per save | Busiest node, frames/s | Save p50 / p99, ms |
|---|---:|---:|---|
| At first | 26.0 | | |
| [Timestamp relays](timestamp-relays.md), and a frame budget of 50,000 that only the busiest node reaches | 20.0 | 49,828 | 11.2 / 14.4 |
| A round of replication per millisecond, and lazy resolutions (not measured apart) | 14.2 | 49,284 | 11.8 / 13.8 |
| A frame budget of 10,000 | 8.5 | 19,606 | 29.7 / 46.5 |
| The acknowledgment of entries also confirms the leader | 8.2 | 18,836 | 28.4 / 44.5 |
| The follower that is behind gets entries at the link interval | 7.8 | 19,076 | 26.0 / 42.5 |

By message type, pacing took replication from 10.1 frames to 6.8, and laziness took resolution from 3.5 to 1.7.

Two changes do not show in that count, and were not measured alone. A connection now carries both directions, so that a reply
carries TCP's acknowledgment. And a shard is probed only if it has answered nothing: once, and then from 300 ms on.

## On real machines

Sixty 4-core machines, `cedarleaf`, one run each:

| Frame budget per node | 12,000 saves/s | 40,000 saves/s |
|---|---|---|
| 12,000 | p50 24 ms, p99 46 ms | p50 39 ms, p99 82 ms, none failed |
| 22,000 | 26 ms, 97 ms | 17% failed |
| 22,000, with G1 | 25 ms, 56 ms | 4% failed |

The old code was not run on these machines, and the new code not on 2-core ones.

**On nine machines it gained nothing.** With 4 cores, two loops and ZGC, two alternating runs each at an offered 21,000 saves/s
committed 14,416 (one second only) and 18,832 before; 20,666 and 20,250 with pacing and laziness off; and 18,141 and 12,946 with them on
and a budget of 10,000. Packets fell by about a quarter. Those machines were short of cores, not packets; see
[loop-count.md](loop-count.md) and [collector.md](collector.md). On one machine, the p50 of an unloaded read rose from about 0.7 to
1.0 ms over the day's changes; the cause was [the round pacer](turn-pacing.md).

## Options not built

- **Two-hop routing** through √n neighbours. By arithmetic it saves nothing for the mean node of sixty, since each message travels
  twice, and about a third at 120 nodes and 400,000 saves/s. It adds a round trip. The run on 99 machines suggests that it is
  the next step for that size.
- **A watermark instead of acknowledging each resolution.** It saves the same packets as a lazy reply, but changes the protocol, and
  falls back to acknowledgments where pairs rarely talk.
- **A link interval derived from latency,** with no option. It needs a standing queue before it acts.

## Decision

[frame-pacing.md](frame-pacing.md) has since replaced the tuned rate, and added two hops.

All rows of the first table are on. The budget's default is 12,000 frames a second per core, at which an ordinary network pays little
latency. On a tunnel, 3,000 per core did best of the values tried.
