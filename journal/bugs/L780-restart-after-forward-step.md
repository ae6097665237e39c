# L780: a restart after a forward step of the clocks expires values early

**Found by** a model, by reading, while it fixed [W631](W631-at-after-forward-correction.md). It was shown in a scripted scenario, not on real processes. **Fixed.**

**How it showed.** The clocks are 8 h behind, and are corrected while the nodes run. A value with a TTL of 2 h is written. The nodes restart, and an hour later the value is gone.

**Cause.** Running nodes follow a forward step only at 1%, and restarted ones at once. The oracle took that jump for a downtime. It records a lag to prevent this, but measured it against the limited clocks, which showed none.

**Fix.** It measures the lag against the plain wall clocks.

**Cost.** While one voter of three is down and another's clock has stepped forward, a following downtime does not count toward lifetimes, up to that step.

**Test.** `ClockJumpTest.valueOutlivesRestartAfterForwardCorrection`.
