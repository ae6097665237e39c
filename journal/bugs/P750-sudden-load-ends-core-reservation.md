# P750: A sudden load ends the reservation of cores for a minute

**Fixed, but not confirmed on real machines.** It cost speed only: the node fell back to the placement of threads that release 0.8.0 had beside a tunnel.

| | |
|---|---|
| Found by | The developer of the rule, a model, in [the last run on sixty machines](../time-breakdown.md#release-090) |
| How it showed | After a step from idle to 100,000 saves/s, `cedartx_cores_reserved` was 1 on only 11 to 15 of the 60 nodes. Between 60 and 68 s after the step, that rose to 52. Under the steady load of an earlier run it was 56 to 60 |
| Cause | Inferred from that timing. `ReservationPolicy` backed off for a minute after one sample of 500 ms in which a pinned loop waits for over 40% of the time. That threshold came from means over 5 s under a steady load |
| Fix | The backoff starts at 2 s, and doubles with each contended sample up to the minute. Two minutes without one reset it. Waiting for several samples in a row would have kept a contended core for longer. A core that stays contended is now tried five more times, for 500 ms each |
| Test | `ReservationPolicyTest#reservesCoresSoonAfterOneBurst`, which was an expected failure, and `#releasesAContendedCoreAndRetriesAfterADoublingBackoff` |
