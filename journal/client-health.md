# Nodes report their health to clients

## Problem

A node that is cut off from its peers still answers probes. Both clients inferred that state from the requests that it did not answer, and checked
their inference with queries of their own: an inspection of an unused ID in Java, a read of an unused key in TypeScript. Each rule had a
counterexample: a node that still answers ABORTED (H83) or inspections (H92), and a timeout that ends each request before the rule applies (H82).
Silence was ambiguous too. A download (H81), a slow uplink (H80) or a burst of TLS handshakes (H60) made healthy nodes look dead, and the resends
made each of those worse. A Java `Node` had 6 flags and 15 timestamps, and a TypeScript send 4 timers.

## What a node reports

**Chosen: whether its timestamp requests are answered.** No commit and no new snapshot is possible without the oracle, and a minority partition
never has one. A loop that has client requests asks for a timestamp if it has had none for 100 ms, and is isolated after 300 ms without an answer.
It repeats an unanswered request until the oracle answers, so the report stays correct after the clients have left. An idle loop sends nothing.

| Option | Why not |
|---|---|
| Report whether a majority of the metadata group answers | It would tell a partition from an election. But in a large cluster all nodes would have to ask those five replicas during the election, which the relays exist to prevent |
| A report in probe answers only | A node that answers ABORTED is never silent, so it gets no probe |
| `/readyz` | It is false during a warm-up and a catch-up, when the node forwards well, and asks every loop |

## What a client does with it

`EndpointHealth` is one state machine of about 140 lines in each language, and both pass `clients/endpoint-health.txt`.

During an election of the oracle *all* nodes are isolated, and they report its start and its end up to a probe interval apart. "Leave a degraded
node for a serving one" would then resend the whole backlog twice, when the cluster can least afford it. So waiting calls move only if one node's
degraded reports and another's serving reports overlap for 200 ms. New calls change their node at once, since that duplicates nothing.

Silence got the same rule: calls leave a node that is down only once another node answers. If none does, the fault is probably the client's link
or its event loop. That alone ended the aborts of H60's test. A probe's timeout is four times the last round trip, and at least 600 ms. A Java probe
carries its send time as its request ID, so its round trip needs no state.

**A wrong guess.** With those two rules H80's test still committed 62 of 100, exactly as before. A log of the sends showed all nodes serving, and up to
9 sends for each call. A replica that served a resend became the presumed leader, a change of leader resent the stalled calls without a budget, and
those resends changed the leader again. Now only a leader that a node has named moves calls. That test then passes
even with a fixed probe timeout, so the longer timeout is checked only by the event sequences; its gain on a real slow link was not measured.

## Large transfers

A client cannot know the size of a result before it arrives.

| Option | Result |
|---|---|
| All reads on a second connection | Cedarleaf has two reads for each save, so the main path would need twice the packets, and a small read would still wait behind a download. Not built |
| A second HTTP/2 stream on the same connection | Its frames wait behind the socket's buffer. Not built |
| The node delivers a large result on the client's second connection | Behind a load balancer, that connection reaches another node. Not built |
| **The node withholds a result above 256 KiB, and the client repeats the read on another connection** | Built. Such a read costs one more round trip and is executed twice. Pages with a cursor and backup pages skip the first attempt |

The first version had one connection for both directions. Writing its test showed that the answer to a large commit then waits behind a download, so uploads have their own.
No probe has verified those connections, so they name the client's cluster in a header.

The server's `UploadTracker` stays, although the design wanted it deleted: `fetch` reports no upload progress, so only the node can tell the
TypeScript client that a slow upload still advances.

## Leaders in the TypeScript client

The reply to a forwarded request names the shard, the shard count and the leader's address. That needs no cluster map, no refresh and no further
right for the token, and costs one forwarded request for each shard and each change of leader.
