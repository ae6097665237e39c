# P750: A sudden load ends the reservation of cores for a minute (open)

**Open.** It costs speed only: the node falls back to the placement of threads that release 0.8.0 had beside a tunnel.

| | |
|---|---|
| Found by | The developer of the rule, a model, in [the last run on sixty machines](../time-breakdown.md#release-090) |
| How it showed | After a step from idle to 100,000 saves/s, `cedartx_cores_reserved` was 1 on only 11 to 15 of the 60 nodes. Between 60 and 68 s after the step, that rose to 52. Under the steady load of an earlier run it was 56 to 60 |
| Cause | Inferred from that timing. `ReservationPolicy` backs off for a minute after one sample of 500 ms in which a pinned loop waits for over 40% of the time. That threshold came from means over 5 s under a steady load |
| Fix | Not made. Backing off only after several such samples in a row should do, and needs a run on real machines |
| Test | `ReservationPolicyTest.reservesCoresSoonAfterOneBurst`, an expected failure. `ReservationPolicyTest.releasesAContendedCoreAndRetriesAfterTheBackoff` asserts the present rule |
