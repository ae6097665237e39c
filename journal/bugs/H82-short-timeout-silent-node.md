# H82: with a timeout below 200 ms, neither client detected a silent node

- **Found by** an independent tester of the clients, a model.
- **How it showed.** With a timeout of 100 ms and one of three nodes silent, a third of the commits still ended as unknown 40 s later.
- **Cause.** A probe needed one request that had waited for 200 ms, and each timed out earlier.
- **Fix.** The Java client measures silence from a node's first unanswered send, across calls. The TypeScript client also checks for silence when it aborts a send. In both, only an unanswered probe makes the node unavailable, as before.
- **Tests.** `DispatcherTest#avoidsASilentNodeWithATimeoutBelowTheProbeInterval`, with the patch `client-short-timeout`, and `tests/client-short-timeout.test.ts`.
- **Cost.** At most five probes a second to a node at which requests time out.
- **What remained.** With a timeout of 200 ms or less, the TypeScript client keeps using a node that is partitioned from its peers but answers probes. A tester of the fix, a model, saw 120 to 133 of 200 commits succeed in the last 10 s of a run; the Java client had all 200. The stall check belongs to one send, and first runs after 200 ms. A shorter interval was not tried, because the same check aborts and resends requests.
- **Closed** with the [health reports](../client-health.md): the node says that it is isolated, so no request has to wait for the client to find out. Both tests of `tests/client-short-timeout.test.ts` pass.
