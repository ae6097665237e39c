# H83: behind a TCP load balancer, the Java client stayed on a partitioned node

- **Found by** an independent tester of the clients, a model.
- **How it showed.** The only reachable endpoint was a balancer that keeps established connections. Its node was cut off from its peers, and 0 of 200 commits succeeded 32 to 42 s later. A new client committed at once.
- **Cause.** The client reconnected only after unanswered probes, and such a node answers them.
- **Fix.** The client also reconnects to an endpoint that is no member's address and has been stalled for 5 s, or a third of the waiting call's timeout, without a transfer that advances.
- **Tests.** `DispatcherTest#reconnectsToALoadBalancerWhoseNodeServesNothing`, with the patch `client-stalled-proxy`, and `#keepsTheConnectionToALoadBalancerDuringATransfer`.
- **Cost.** While the cluster serves none of a client's calls through such an endpoint, the client reconnects and resends them every 5 s. A commit that would have been refused can then end as unknown.
- **What remained.** The client stays on a node in a minority partition that holds a majority of some shard's replicas. That shard answers ABORTED, which counts as served and resets the stall timer. A tester of the fix, a model, partitioned two of five nodes: with timeouts of 150 ms, 2 s and 5 s, 0 of 200 commits succeeded 50 to 60 s later. Clients with 10 s reconnected. One run ended without ABORTED answers, so there may be a second cause. No fix was tried, because a healthy node also answers ABORTED.
- **Closed** with the [health reports](../client-health.md): each ABORTED answer carries the report, and a connection that stays degraded for 5 s is replaced. The tests are `DispatcherTest#reconnectsToALoadBalancerWhoseNodeOnlyAbortsCommits` and `#reconnectsToALoadBalancerWhoseNodeServesNothing`.
