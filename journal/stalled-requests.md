# Stalled requests

## Problem

Three testers found three bugs with one shape. Scans of a dead shard held the credits of all large requests ([H318](bugs/H318-dead-shard-scans-block-others.md)), blocked watches held their shard's read slots ([H305](bugs/H305-blocked-watches-stall-others.md)), and a blocked value held its shard's batch of expiries ([H306](bugs/H306-stranded-range-stops-expiry.md)). Each of these limits bounds *work*, but counted a request until its response, and the holder could not tell work from waiting.

## Options

Only the last was built. The others were rejected by reasoning.

| Option | Verdict |
|---|---|
| Let the credits grow while they are all in use | Exists already. It cannot tell an outage of one shard from a stall of all, so it grows by only 128 credits, or 16 scans, every 250 ms unless other requests finish. Each timeout shrinks it again |
| A queue of large requests for each shard | Helps for a dead shard, but not for an intent on a healthy one, nor for watches and expiries. It also multiplies the large requests that a loop runs by the shard count |
| Release after a fixed time | Under overload everything is slow, and the release would end flow control. A long time makes four slots too slow |
| Refuse a request that meets a stalled intent | A request would no longer wait out a failover |
| The place that knows about the wait says so | Chosen |

## The rule

A call *stalls* if its shard is silent, or if its leader sends a stall notice. `ShardRpcClient` turns both into `PendingCall.onStalled`. A leader sends the notice when a read or a validation waits for an old intent, and passes it on when one of its own calls stalls. So it travels from a participant through the home to the entry loop, and from there to the request's `ResponseSink`. Each holder on the way frees what it has: `Admission` the credits, `WatchTable` the slot, `ValueExpirer` the batch. The request itself goes on waiting, and its result does not depend on the notice. A lost notice is repeated for the next resend of the call.

Three things stay bounded:

- **The backlog of a returning shard.** A stalled request keeps the credits of a shard that does not answer. A large request has none of those, so it takes them if the shard is silent at its start.
- **Overload.** Congestion also makes leaders silent and intents old. A shard whose last reply reported congestion therefore counts only after 2 s of silence.
- **Memory.** A leader keeps an abandoned call until its deadline, and charges it only if it is large and from another node. Ending any stalled request at the entry loop would thus free the charge and not the memory. `EvictionPolicy` ends only requests whose memory it really frees, and the leaders end their own large ones. Both begin when half of the budget is in use. Before, they began at the first refusal, which hit a healthy request.

The clients get no notice, since `fetch` hides interim responses. They [infer the stall](bugs/H820-waiting-calls-fill-the-client.md) from later requests that succeed.

## What the test showed

`RequestIsolationTest` sends each of 18 kinds of request for a dead shard, and each of the 10 that can meet an intent against a key's and a range's intent. Beside each of these 38 loads, 16 kinds of request for a healthy shard must succeed within 0.5 s, through one node and through the Java client.

Before the change, 15 of the 38 cases failed. The first version took a shard for stalled only after 2 s, the existing definition of an outage. It passed the three testers' cases, and failed two of the 38: large commits and large stagings with a dead *participant* held the shared credits for those 2 s. The limit is now 0.5 s for a shard that was not congested.

## What remains

- Beyond 32,768 stalled requests on one loop, further ones keep their credits, as all did before. With a timeout of 10 s, that takes 3,300 requests a second for blocked keys on one loop.
- A node of release 0.8.0 would take the notice for the reply, so none is sent below cluster version 2.
- A leader that answers probes but cannot commit, and an outage of the oracle, are no stall. The latter concerns every request anyway.
