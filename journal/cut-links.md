# A cut link

## Problem

With the link between the viral counter's node and one other cut, about 14% of the saves failed for as long as the cut lasted. Both nodes
kept their leaders, since each reached a majority, and `status` found no problem.

## Options

Only the chosen ones were built.

| Question | Option | Assessment |
|---|---|---|
| Remedy | Move the leaders of one end | Any node coordinates, and any two leaders may have to talk. One end would have to lead nothing |
| | Forward calls in the transaction layer | Raft, snapshots and ticks would each need their own |
| | **A route on each record of a frame** | One mechanism below all protocols, which the simulation runs, and which [two hops](frame-pacing.md) reuse. It costs 9 bytes, on relayed records only |
| Detection | The connection's timeout | 1 to 8 s, after the resend at 400 ms, and outside the simulation |
| | Periodic probes, or an acknowledgment in each frame | Doubles the packets of a large cluster's sparse links |
| | **Probe after two unanswered frames and 50 ms** | A healthy link costs two field writes per frame. One frame is not enough: a reply is never answered |
| Cut or dead? | **Probe through another node too** | Only a relayed answer without a direct one means a cut link. A paused node answers both at once, hence 20 ms of grace |

## Details that follow

- With one direction cut, one end still hears the other. A relayed probe therefore starts the receiver's own probes, and from then on only
  an answer counts. Otherwise that end would notice only after the other had switched, and might miss the first resend.
- A relay hides a dead node: the far end no longer connects to it, so gets no refusal. The relay reports its own refusal to those that have sent
  through it. For the same reason a direct refusal is ignored while a relay answers, since a firewall can cut a link that way.
- Link messages count as neither traffic nor an answer. Otherwise a relay would probe the dead node through further relays, and so on.
- Relays bridge most partial partitions, which would have taken those cases from the random simulation. Half of them now lose all link messages.
- Raft's [demotion probe](trust-and-demotion.md) stays, for the time before a relay is found.

One end does give up its leaders in a loaded cluster of three: see [drill.md](drill.md).

## Results

In `CutLinkTest`, with one or both directions cut, no save fails and no leader changes. The slowest save of the first second takes under
700 ms, since lost calls wait for their resend. In the next second it takes under twice the healthy time.

Three real processes on a busy machine, 2,000 saves/s, six cuts of 2.5 to 4.9 s: in the last four, no save failed, and one second of each had a p99 of 490 to 600 ms.
In the first two the JVMs were cold, the median was above 1 s before the cut, and 594 saves were refused as overloaded.
