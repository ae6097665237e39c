# H551: After a power cut, the clients' whole backlog entered at one node

**Found by** `OverloadTest#clearsTheBacklogOfAPowerCutOnColdNodes`, in which 53 saves failed. **The fix below is removed again,** since [real power cuts](../power-cut.md#the-clients-backlog) showed no gain. The test passes without it, because [credits now follow the wait](../late-shedding.md#credits-that-follow-the-wait).

**Cause,** from a trace of each loop's admission. A client holds its calls while no node is available, and sent all of them to the first node that answered a probe. With seed 1, both clients chose the node that also leads two shards and the oracle. It queued 3,000 requests, and the others under 1,000 each. That node was congested, so every loop had the minimum of 32 credits for its shards, whatever its queue. Its queue hardly shrank for 5 s, and the oldest requests were refused. With seed 2, the two clients happened to choose different nodes.

**Wrong guesses:** an election, the oracle's wait for clocks, and the version entry. All groups served only about 0.4 s later with seed 1 than with seed 2.

**Fix.** After a time without any available node, `BacklogGate` sends 32 of a shard's old calls every 500 ms, until one call of that shard is served. That reply names the leader, and the rest go there. Calls younger than 500 ms, watches, and calls in the last third of their timeout are never held.

| Not built | Why |
|---|---|
| A short wait for the other nodes' probes | Real nodes return seconds apart |
| More credits for a loop with older requests | It changes every overload, and the congested node would still forward all calls |

**Result.** No save failed with cluster seeds 1 to 12. The slowest took 5.0 to 6.9 s, and 6.3 s with seed 1, where it had taken 8.5 s. This is simulated only.

**Cost.** A held call leaves up to one round trip and one tick of 25 ms after its shard serves again. The TypeScript client is unchanged, and was not measured.

**Tests.** That test. The gate's two cases in `DispatcherTest` went with it.
