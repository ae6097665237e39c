# H11: the Java client kept forwarding through a partitioned node

- **Found by** independent testers of large clusters and of the clients, both models.
- **How it showed.** With one zone of 24 nodes cut off, 16% to 46% of the saves with a timeout of 500 ms committed. A client that reaches only its configured endpoints had the same fault.
- **Cause.** An entry node or endpoint was chosen whenever it answered probes.
- **Fix.** A node is *stalled* once a call has waited there for 500 ms, or half its timeout, while it served none. It forwards no new call until it answers a leader query, which it gets once a second. A fixed penalty time would have lost calls at each expiry.
- **Tests.** `DispatcherTest.bypassesAnEntryNodeUntilItReachesALeaderAgain` and `bypassesAConfiguredEndpointThatServesNothing`.
- **Cost.** Calls go directly to their leaders meanwhile, in more packets.
- **On real processes.** The original case, at 800 saves a second, gave no result: the machine was so busy that under 10% committed before any cut. At 200 a second, in one run each, the worst zone's share was 0% with 0.4.0 and 91% with the fix.
- **Since 0.8.0.** The [health reports](../client-health.md) replace this mechanism.
