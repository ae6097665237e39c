# H80: the Java client never recovered from a backlog on a slow uplink

- **Found by** an independent tester of the clients, a model.
- **How it showed.** Commits of 3 KB used 67% of a 20 Mbit/s uplink, which stalled once for 4 s. The link then stayed saturated, and 68 to 84% of the commits ended as unknown for the rest of the run. One burst of 10,000 commits did the same at 49%.
- **Cause.** A node answers only whole batches. One of 1 MiB outlasted the probe's timeout, so healthy nodes kept becoming unavailable, and their calls were resent. `GrpcTransport` sent every queued copy, also after its call had ended.
- **Fix.** A batch ends at 32 KiB, which also replaces the [bound on its request count](lead-client-batch-count.md). The transport drops a queued request whose call has ended. In the tester's scripts, the last 10 s had 5,493 of 5,500 commits after the stall (1,739 and 1,168 before), and 4,000 of 4,000 after the burst (656 before). The client also recovered from the stall at 4 Mbit/s.
- **Rejected.** Dropping a queued request as soon as it is resent: the call would lose its position, and could expire in a backlog that is shorter than its timeout.
- **Tests.** `GrpcTransportTest#dropsTheQueuedRequestsOfCompletedCalls` and `#splitsTinyRequestsWithinRequestCountLimit`, with the patches `client-completed-requests` and `client-batch-count`, and `DispatcherTest#reportsAnExpiredCallButNoProbeAsCompletedToTheTransport`.
- **Cost.** A backlog needs more gRPC messages. The effect on peak throughput was not measured. Bytes in the socket's buffer cannot be dropped: after a burst of 30 MB at 4 Mbit/s, recovery took 55 s.
- **What remained.** At 500 kbit/s, a tester of the fix, a model, saw 6 of 6 clients commit nothing up to 200 s after an outage of 4 or 10 s, with commits of 3 KB at 48 or 70% of the uplink. By the tester's reading of the code, a batch of 32 KiB takes over 0.5 s there, so probes still time out, and resends from an unavailable node have no budget. No fix was tried.
- **Closed** with the [health reports](../client-health.md). In `SlowUplinkTest`, each replica that served a resend became the presumed leader, which resent all other calls, up to 9 times each. Only a leader that a node names now moves calls, and a probe's timeout follows the last round trip. The test commits over 90 of 100 again.
