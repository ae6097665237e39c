# H60: With TLS, a burst of requests makes the TypeScript client abort its sends to healthy nodes

**Found by** an independent tester of the clients, a model, as a lead on a busy machine.

**Symptom.** In a model of `fetch` whose handshakes take 5 ms each, 600 concurrent reads had 2,240 sends aborted. On three real nodes, on a machine with about three
runnable threads for each core, bursts of 1,000 commits needed up to 1,669 sends, and 2 of 8 ended with about 100 unknown outcomes. With a load of 57 on 32 cores, a lasting
collapse under steady traffic did not repeat.

**Cause.** `fetch` opens a connection for each concurrent request. The probe waited behind those handshakes and timed out. The client then aborted every send to that node,
which closed their connections, so the resends started as many handshakes again.

**A failed attempt** (`011eff88`, undone). For an `https` endpoint, `SendWindow` allowed 8 more concurrent sends than there were at the start of a request that has been answered. The others wait, and reuse connections.
While some wait, each answered probe is followed by another at once, so that slow requests do not block the rest. A waiting send has the same timers as any other, so it leaves a silent node as soon as before.
Four bursts of 1,000 commits took 2.7 to 4.6 s and at most 1,100 sends, where the old client, in alternation, took 4.9 to 10.0 s and up to 1,669.

An independent tester of it, a model, showed that the queue was worse than the bug. With ten downloads running, a small commit waited 3.7 s in place of 0.03 s. Behind 600 commits for a shard
without a majority, 59 to 80 of 160 commits to healthy shards ended as unknown, against none before. At a round trip of 600 ms, 200 commits took 8 s in place of 2.4 s.

**Rejected.** A longer probe timeout for many outstanding requests would delay the failover from a silent node. A step of 32 still let probes abort sends: one such burst ended with 564 unknown outcomes.

**What remained.**

**Closed** with the [health reports](../client-health.md). Sends leave a silent node only once another node answers, and a probe's timeout follows the last round trip. `tests/client-burst.test.ts` aborts none of its 600 reads.
