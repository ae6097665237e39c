# P671: A new Java client holds its first burst beside a silent endpoint

**Found by** an independent tester, a model. The fix of [H551](H551-outage-backlog-enters-at-one-node.md) introduced it.

The first of 100 commits of a new client ended after 1,025 to 1,071 ms, against 718 to 738 ms before, in 10 of 10 runs. No call failed.

**Cause.** A tick before the first answer counts as an outage. The trial calls are then used up while the client is not yet bound to a cluster, and so cannot send them.

**Fixed** by removing that fix, which [gained nothing](../power-cut.md#the-clients-backlog) on real machines. `DispatcherTest#sendsTheWholeFirstBurstOnceItIsBound` is the test. In the tester's outages on real processes, the client before H551's fix did about as well as the one after it, so that fix's gain is shown only in the simulation.
