# H16: leadership stays on a slow node, and saves fail near capacity

**Found by** the runs in [partial-failures.md](../partial-failures.md). **Partly open.**

**Symptom.** Of three nodes with disk delays of 200, 80 and about 0 ms, the first kept its leaders.

**Cause.** The manual compares a delay with the peers' median. `SlownessDetector` took the upper of two middle values, so one weak peer hid a slow node.

**Fix.** It takes their mean. Three times that still exceeds the upper value, so at most a minority is slow in one interval. The lower value would lose that property.

**Test.** `KnownOutagesTest#movesLeadershipOffSlowDiskBesideWeakPeer`, an expected failure before.

**Cost.** Beside one fast peer, a node is slow from 1.5 times the other peer's delay on, plus the tolerance.

**Open.** At 70% of capacity on real machines, saves failed with 80 ms more round trip, with a cut link and around restarts. A simulation of a kill and a cold restart
at that load failed no save. The simulation does fail saves at that load while a link is cut, when the goodput halves. `OverloadTest#failsNoSaveNearCapacityWhileALinkIsCut` is the expected failure. A node that is eight times slower failed saves in one of two variants, and a disk delay of 200 ms failed none. [drill.md](../drill.md) has four causes that are fixed since. At 60% the simulation fails no save in any event; that test, at 70%, still does.

Five further causes were found and fixed on reserved cores, also in [drill.md](../drill.md#the-drill-on-reserved-cores). [Five more](../drill.md#cut-links-power-cuts-and-full-collections) made that test pass, and it is strict again. A power cut of all nodes still fails saves, and the p99 still rises after a restart.

[Later shedding](../late-shedding.md) then ended most failures of a step, a stall and a cut link in the simulation. On 15 machines, [a restart of all nodes](../power-cut.md#the-result) still misses its goal. How long that takes depends on the machines' speed.

`OverloadTest#failsNoSaveOnceItsRateHasReturnedAfterAPowerCut` is an expected failure for the saves that fail after the rate has returned. All three nodes are down for 8 s at 60% of the capacity, and are then up to 1.5 times as slow for 20 s. On five seeds, 1,289 to 1,721 saves failed that had started after that return. None did with the same slowdown and no power cut. In one run of a similar set-up, saves also failed without the slowdown, and the slowest requests of those seconds took under half of their timeout. That suggests shedding while the backlog drains; the refusals were not traced.

The rise of the p99 has no test. In one simulated run at 60%, a cut link raised the commit p99 for 3 s only, which the drill permits. The simulation has no compiler and no pauses of the garbage collector.
