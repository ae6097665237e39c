# H760: The Java client's bound held less than a second of the peak

**Found by** a model, in the timelines of [power cuts](../power-cut.md): saves failed 2.5 s after the cut, and not 10 s. **Fixed.**

**Cause.** The client refused requests beyond 100,000 outstanding ones. The peak has 120,000 a second, reads included. So with one client a stall of 0.8 s failed saves that had over 9 s left, and with two a stall of 1.7 s. That probably also explains the 150,653 saves that [a stalled disk](../slow-commits.md) once failed; that run was not repeated.

**Fix.** The default is 400,000, [if the heap permits](X802-client-backlog-exhausts-small-heap.md). With the brief's notes, that is about where the bound of 256 MiB applies too.

**Cost.** A client in an outage can hold about 200 MB of heap instead of 50, by an estimate of 500 bytes a call. It also sends a larger backlog when the nodes return.

**The same in a node.** A loop let at most 49,152 requests wait, which is under 3 s of the viral counter's loop. It now lets 98,304 wait, within the same bounds in bytes. [The last power cuts](../power-cut.md#the-result) pointed at that limit, and did not run again with the new one. A dead shard's small requests can now take twice as much of the memory budget.

**Tests.** `DispatcherTest#holdsTheRequestsOfAThreeSecondStallAtThePeak` and `StalledShardBacklogTest`.
