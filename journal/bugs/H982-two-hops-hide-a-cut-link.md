# H982: Two hops hide a cut link from large commits (open)

**Found by** an independent tester, a model, on a build that forces [two hops](../../docs/frames.md#two-hops), in one run of 16 nodes. Four runs of 25 unchanged nodes did not show it, since two hops stayed on for only a part of each, on a busy machine.

**Symptom.** The link between the entry node and a shard's leader was cut, under steady reads. All 12 small commits succeeded, and all 12 of 300 kB ended `UNKNOWN`. No detour began.

**Cause.** `FrameBatcher.observeMessage` counts a routed message as an answer on the direct link, since the answer to a direct frame may take two hops. Chunks always take the direct link. So routed replies under 50 ms apart keep `LinkMonitor` from probing it.

**Not tried.** Count unacknowledged chunks separately, and let only a direct frame clear that count. Two hops begin at 110 four-core nodes, or 56 with two cores, so Cedarleaf's sixty four-core machines do not use them.

**Expected failure.** `TwoHopCutLinkTest#commitsALargeValueAcrossACutLinkWithTwoHops`, on 25 simulated nodes with a low frame rate. Its controls commit the same value across an intact link, and across the cut link without two hops. The commit also succeeds if `observeMessage` leaves the count of unanswered frames alone, which confirms the cause.
