# Transactions after a data loss

## Problem

An accepted loss rewinds one group's log, while the rest of the cluster remembers the discarded
part. Transactions from before the loss can be half applied, and nothing can repair that. But reading
the protocol showed that *later* transactions could break too:

- A watermark is a log index. One from the discarded log covers new intents, which then settle as
  dead although their transaction is committed.
- The lost nodes may only be cut off. Two of three are a majority, so their leader validates intents
  and acknowledges commits that the new generation never sees.
- A snapshot from before the loss returns other data than it did a minute earlier.
- A rewound oracle can issue a tick twice, and a rewound metadata group a map version.

## Fencing the lost leader

| Option | Result |
|---|---|
| The first plan: nodes drop a lost node's messages until it has the new generation | Not built. Every node must learn the list, also one that is down during the command or joins later. The lost node does not drop its own messages, so it serves its clients with the cluster's ticks |
| Each loop drops replies below the highest generation that it has seen | My first idea. A new home leader has seen none: it polls the lost leader, and applies that watermark to a new intent |
| A generation beside every log index | Correct for watermarks, but adds 8 bytes per participant to each commit record, and stops no stale read |
| The map records the loss, and a tick is valid only with that map | Chosen |

Every commit and every fresh read needs a tick, so the tick is the one place through which all
knowledge can be forced. It costs 8 bytes in a tick's reply, and a comparison per call and reply. The map already
is durable, and reaches every node. After a loss, a node gets no tick until it has stored the new map.

Equality matters in both directions. A tick with a lower loss version may come from a lost oracle.

Three gaps appeared while writing the argument down. A commit fetches its tick in parallel with its
validations, so it can hold a lost leader's reply when it learns of the loss; it repeats the attempt. A home
can also hold a tick from before the loss, and validate with the new leader without knowing; that
leader refuses. And an abort needs no tick, so a lost home's abort could drop the intent of the same
ID's later commit. The first version had a rule for each; the next section replaces the last two.

## The tick was not enough

`LostMajoritySimulationTest` reported lost commits in 19 of 20 seeds with five nodes, and in none with seven. Five simulated nodes have three replicas of the oracle,
and the lost nodes had two of those. I took this for the limit below, and made the test avoid those nodes. That hid a real error.

With their own oracle, the lost nodes have ticks. Once the network returns, and until the map reaches them, a lost home also validates intents on the shards that the
survivors never lost. It commits, those shards apply their part, and the home's part is discarded. So a transaction that began *after* the recovery is half applied, in view of all clients.
The test now sends such transactions, withholds the map for some seconds, and demands that each applies whole or not at all. It failed in all 8 five-node seeds of 24.

Every transaction message now carries its sender's loss version, and a loop with another one drops it. Until the map arrives, the lost nodes are thus as isolated as before.
That replaced the refusal of validations and the term in an abort, and passed the same 24 seeds. It costs 8 bytes and one comparison per message, which I did not measure.
A field per frame would be smaller, but a relay mixes the records of several senders in one frame.

## The oracle and the map

Starting above every collected timestamp is not enough, since a client can hold a version that only
the lost nodes knew. The oracle also passes the wall clock, by the 2 s that ticks may lead it. My first
version advanced only the clock. The next request then named a timestamp above the last tick, and
the oracle took that one's residue instead of the collected one's. `DataLossTest` found it.

Map changes are deltas between versions of one history. After a loss there can be two histories, so
the recovered one skips a million versions, and is sent whole to any older map.

## Snapshots

The shard expires all earlier snapshots. That also failed a fresh read of two shards which had waited for
the recovery, with `SNAPSHOT_EXPIRED`. Such a read now starts over.

## The report

Intents settle within milliseconds of the recovery, and a restarted replica has not applied its log's
tail before it. So no single moment shows them all. The command asks before and after, and the
first leader keeps what it inherited in memory. The list stays incomplete: a home forgets a commit's
participants once they confirm it.

## What remains

Lost nodes with a majority of the oracle and of a shard, and no contact to the rest, are a cluster
whose other nodes are down. They cannot tell the difference, and serve until the map reaches them. The command warns of that.
