# W26: a client committed to a foreign cluster among its endpoints

- **Found by** an earlier review by a model, and reproduced by an independent tester, a model.
- **How it showed.** With no cluster ID, one foreign endpoint, and its own three 2 s late, a client committed ten times to the foreign cluster, also after its own had answered.
- **Cause.** The client bound itself 600 ms after the first answer, and reported a mix only until then.
- **Fix.** An endpoint's first answer is checked whenever it comes, and a mix fails the client for good. The Java client probes one unchecked endpoint a second, and only avoids an address that its own cluster lists as a member. While more endpoints are pending than have answered, both clients wait a third of the timeout.
- **Still open.** In history A, the list has three right endpoints that stay silent and one foreign one. In history B, it has one right endpoint and three dead ones. The client sees the same, and must serve in B, so in A it commits to the foreign cluster until a right endpoint answers. The `clusterId` option supplies the missing fact.
- **Tests.** `ClusterBindingTest` and `tests/cluster-id.test.ts`, each with the expected failure.
- **Cost.** A new client whose endpoints are mostly silent waits 3.3 s instead of 0.6 s. Without `clusterId`, a TypeScript client fails if an endpoint that has been down since its start comes up in another cluster.
