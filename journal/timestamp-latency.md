# The latency of a timestamp

## Problem

On sixty four-core machines at 40,000 saves/s, a timestamp took 9.7 ms, as long as a validation with its sync. A commit waits for both, and a read for the timestamp alone.
The goal was about one round trip, with no lease and a bounded load on the oracle.

## Questions for real machines

1. Which part of those 9.7 ms is the node's interval, the hop to the relay, the relay's interval, the leader's reply and the followers' replies?
2. Which route is the fastest: other relays, other intervals, other followers, or no relay? One machine cannot tell, because its packets are cheap and its processes equally fast.
3. On fifteen machines at the same rate, which are short of CPU time and had few relayed nodes, is the new route no worse than the old?

## Method

One run on sixty machines, with `cedarleaf --viral-rate 5000 --users 600000 --batch-delay 2ms` at 40,000 saves/s from six further machines. All nodes changed their route every 2 s by the wall clock, in a shuffled order,
and logged histograms for each window. Each of 16 variants got five to seven windows, without their first 0.3 s. The build was 87b29500 with those switches, and is not in the repository.
The machines were released before the run's verification had ended. The hosts were busy: the floor's p50 was 16 ms, so a bare round trip took about 3.7 ms.

## The cause

| Part | p50, ms |
|---|---:|
| Waiting for the node's next request | 1.1 |
| To the relay and back, by subtraction | 4.8 |
| Waiting for the relay's next request, by arithmetic | 1.1 |
| The relay's round: the leader answers after 2.8 ms, and the slower of two followers later | 3.5 |
| A commit's timestamp, measured on all nodes. The 13 that asked the oracle themselves had 4 to 6 ms | 10.0 |

- **The median is two round trips and two half intervals.** The hop to a relay took about 1 ms longer than a bare round trip, since it passes two event loops. A node has about five requests in flight, where the limit is 16.
- **The tail is a slow relay.** A node kept its relay until a timeout, and the timeout grew with the mean wait. The nodes' own p50 ranged from 8 to 16 ms, by relay.
  In another run, one relay on a starved host gave a tenth of the nodes a wait of 24 ms beyond their validations, and held 15 of the 21 slowest commits.

## What was tried

*Exposed* is the mean time for which a commit waited for its timestamp after its validations: the stage `home`. The validation's p50 fell from 18 to 12 ms during the run, for all variants alike.

| Variant | Node, relay interval in ms | Oracle's requests/s, nominal | p50 / p90 / p99, ms | p50 of the windows | Exposed, ms |
|---|---|---:|---|---|---:|
| 0.8.0: a fixed relay of eight | 2, 2.2 | 6,000 | 10.0 / 17.6 / 32 | 9.0 to 11.0 | 1.01 |
| Relays ask all five replicas | 2, 2.2 | 6,000 | 9.2 / 15.6 / 27 | 8.5 to 9.9 | 0.69 |
| Relays ask the followers in turn | 2, 2.2 | 6,000 | 10.2 / 16.6 / 29 | 9.1 to 11.1 | 1.05 |
| Relays ask the two fastest followers | 2, 2.2 | 6,000 | 9.9 / 17.6 / 34 | 9.0 to 10.5 | 1.35 |
| **The zone's relays in turn** | 2, 2.2 | 6,000 | 9.8 / 15.6 / 24 | 8.8 to 10.9 | 0.45 |
| All relays in turn, short intervals, three followers | 1.2, 1.3 | 6,000 | 9.4 / 14.7 / 23 | 8.7 to 10.9 | 0.26 |
| Four relays in turn | 2, 0.7 | 5,700 | 9.9 / 14.7 / 23 | 9.0 to 10.5 | 0.45 |
| The oracle's replicas are the relays, in turn | 2, 1 | 5,000 | 9.4 / 13.8 / 21 | 8.7 to 10.2 | 0.36 |
| **No relay,** followers in turn | 5 | 12,000 | 8.4 / 13.8 / 22 | 7.8 to 10.2 | 0.26 |
| The same | 3 | 20,000 | 8.9 / 13.7 / 22 | 8.2 to 10.5 | 0.31 |

Six further variants chose the relay with the lowest mean reply time. They are **void:** a relay that answers nothing, as one that is marked slow does, kept a mean of 0 and so was preferred. That is the probable reason why five of them had windows with 5 to 11 ms exposed.

- **Wrong guess: shorter intervals.** They save 0.9 ms of waiting, and their packets lengthen the round trips by about as much.
- **Wrong guess: the oracle's leader is saturated.** Its replies took 2.8 ms at 6,000 requests a second, and 2.6 ms at 2,000. For the same requesters they took 1.4 ms longer at 12,000, and 3.7 ms longer at 20,000.
- Whatever spreads one node's requests over several machines removes the tail, since a later reply also ends the earlier requests.

## Decision

No message and no safety rule changes, so nodes of 0.8.0 work beside these. They keep their relays, which any node serves.

1. **Up to 72 nodes there is no relay.** A timestamp is then one round trip and half an interval. The nodes share 12,000 requests a second, so the interval is 5 ms at 60 nodes. At 72 it is 6 ms, about a relay's two intervals and a round trip of 2 ms.
   At 60 nodes that is 72,000 frames a second in all, where relays needed 83,000.
2. **The interval doubles under load,** which restores the old 6,000 requests a second. A request and its reply cost the leader's loop about 40 µs on these machines, which it cannot spare near the highest rate.
   The interval follows the loop's own link interval, which validations wait for anyway, and two thirds of the mean round, which also shows a queue in the oracle's tunnel or host.
3. **A request goes to all replicas while an earlier one is later than the mean.** The first quorum is kept. Unlike followers in turn, this also works with two of five down.
4. **After a pause, two requests need no interval,** so that a commit does not wait for 5 ms behind its own read.
5. **Above 72 nodes, a request goes to the zone's relay with the fewest unanswered requests.** Under load that is "in turn", except that it leaves out a silent relay.

## The result

**On sixty machines only the prototype was measured against the old route,** in the table above. It lacked rules 2 to 4.

Fifteen machines with two loops each ran cec3617d, with a switch, at 40,000 saves/s for 110 s. That is near their limit: a validation's p50 was 34 ms, and the floor's 15. Each variant got 16 or 17 windows of 2 s, and the run verified.
The load began without a warm-up, and 2,713 saves were refused in its first two seconds, which the windows omit.

| Route | Timestamp p50 / p90 / p99, ms | p50 of the windows | Exposed, ms | Commit on the node, p50 / p99 | The probe's read, p50 |
|---|---|---|---:|---|---:|
| 0.8.0 | 13.7 / 26.6 / 48 | 11.4 to 16.6 | 0.49 | 49.5 / 100 | 21.9 |
| No relay, without rule 3 | 11.9 / 23.6 / 43 | 9.5 to 15.6 | 0.23 | 49.5 / 100 | 18.9 |
| No relay | 10.8 / 20.6 / 37 | 8.2 to 13.1 | 0.15 | 48.5 / 93 | 17.6 |

Reads gain. The commits' difference is within the noise, because validations hide either timestamp there.

`simulate scale` with 60 shards and `--phase-millis 300`, at 87b29500 and cec3617d. Both builds had a hundredfold frame rate, because the frame delay otherwise stays at its initial maximum for longer than the run. Times are p50 / p99 in ms.

| Nodes, saves/s, round trip | Save, before | After | Read, before | After | Frames/s per node, before | After |
|---|---|---|---|---|---:|---:|
| 15, 20,000, 2 ms | 10.8 / 13.0 | 10.6 / 11.3 | 9.1 / 19.0 | 7.2 / 16.7 | 16,125 | 16,640 |
| 27, 20,000, 2 ms | 10.9 / 12.9 | 10.5 / 11.2 | 9.3 / 19.6 | 7.2 / 16.4 | 11,080 | 11,758 |
| 60, 300, 2 ms | 9.3 / 10.5 | 9.3 / 9.7 | 6.3 / 11.5 | 4.2 / 11.1 | 307 | 290 |
| 60, 40,000, 2 ms | 11.0 / 13.1 | 10.6 / 12.2 | 9.5 / 20.3 | 8.6 / 19.0 | 10,240 | 10,271 |
| **60, 40,000, 0.2 ms** | 3.8 / 5.9 | **4.2 / 6.8** | 4.1 / 8.8 | **4.9 / 10.5** | 10,165 | 9,788 |
| 90, 20,000, 2 ms | 11.0 / 13.4 | 10.9 / 13.2 | 9.7 / 20.7 | 9.5 / 20.0 | 4,228 | 4,336 |

**The cost:** with a round trip of 0.2 ms, a relay's hop is cheaper than the longer interval, so sixty busy nodes lose 0.4 to 0.8 ms at the median. And the oracle's leader and two followers get up to twice the requests.
The routes of up to 12 nodes are unchanged. On 1,000 simulated nodes at 10,000 saves/s, the oracle got 2,383 requests a second.

## Checks

Seeds 451 to 3,450 passed at cec3617d. They have at most eight nodes, so they reach rules 3 to 5 through their relays, and not rules 1 and 2; `TimestampPacingTest` and `ScaleSimulationTest` do.
The tests of rules 3 to 5 fail without their rule.

The mutant `transaction-timestamp-relay-used-timestamp` survived, also before this change. Its test emptied the oracle's state but left its clock running, so the next timestamp was high enough anyway.
The test, and a second one like it, now move that clock back too.

## Designs that were not built

| Design | Why not |
|---|---|
| Replicate the commit record while the timestamp is on its way, at an estimate from the future | If the estimate is too low, the record is already durable, and below a commit that was acknowledged before this one began. A new leader cannot tell whether the estimate was checked |
| Choose the timestamp after the commit record | The client is told the timestamp, so it must be durable, which is a further round trip |
| Let the oracle push timestamps, and acknowledge a commit once all nodes or all relays have passed it | One silent node stops all commits, and only a lease could exclude it. Quorums of relays avoid that, but need two round trips after the proposal |
| Carry requests and replies on frames that travel anyway | A pair of sixty nodes exchanges a frame every 9 ms. Over any two hops it is about 1.3 ms each way, which is a relay's latency, for a counter per node in each frame |
| Use the leader's timestamp before the followers confirm it | It saves 0.7 to 1.4 ms, but a deposed oracle's timestamp would be in a durable record |
| Read one shard without the oracle | A commit can hold a low timestamp before it validates. A read that begins after a later commit elsewhere would miss it, and a snapshot between the two would see the opposite order |

## What stands in the way

One round trip without a wait needs a request for each caller: 2,000 a second per node, and 120,000 at the oracle. On these machines the oracle's replies slow down from about 12,000, so half an interval of 5 ms remains.
**So the goal of one round trip is missed:** a timestamp takes 2.3 bare round trips instead of 2.7. But a commit now hardly waits for it.

What else separates a save from the floor, in means over 11,405 traced saves of the run on sixty machines, with all its variants:

| Part, ms | Measured | The floor's share | Excess |
|---|---:|---:|---:|
| Client to home and back | 7.8 | 3.9 | 3.9 |
| Home to participant and back, by subtraction | 4.7 | 3.9 | 0.8 |
| A participant's replication, taken to equal the home's | 9.0 | 5.2 | 3.8 |
| The slower of two validations | 2.7 | 0 | 2.7 |
| The timestamp beyond those, and the queue | 1.7 | 0 | 1.7 |
| The commit record's replication | 9.0 | 5.2 | 3.8 |
| **All** | **34.9** | **18.1** | **16.8** |

The largest excess is replication, twice, and it is no further message: it is the wait for a round, for the loops' cores and for the log's threads. The transaction protocol can only remove hops:

| Design | Gain by arithmetic | Why it was not built |
|---|---|---|
| Followers acknowledge to the coordinator | 2 ms, less what the timestamp then exposes | Two more frames per save where packets are the cost, and a second copy of Raft's commit rule |
| [Parallel commit](parallel-commit.md) | 9 ms, less the same | The single commit point is a requirement |
| Participants reply before they replicate, and the commit record holds their steps | 7 ms | A new leader would have to ask every home for intents that it lacks, so one shard without a majority would block all failovers |
