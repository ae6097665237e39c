# L921, L922: copies followed a wrong step of the clocks, and expired values early

**Found by** an independent tester, a model, on real processes. The fix of [L791](L791-copies-of-lagging-timestamps.md) introduced both.

**Symptom.** A primary had once ended a lag of 8 h by a restart. Its clock then stepped back 8 h, and a promotion deleted a value with a TTL of 2 h at once (L921). An import during a wrong forward step of 8 h shortened every TTL by that, and a rerun took the result for the same content (L922).

**Cause.** Any excluded jump, of any age, counted as the explanation of a lead. The import trusted the clocks over lagging timestamps, and compared stored values with a date that the correction had refuted.

**Fix.** A jump explains only the first correction after it. One that ends a lag has its own correction, so it explains none. An import refuses `expires_at` while the timestamps lag by over a minute, since following the clocks causes L922, and following the timestamps causes W792. It accepts no stored value that now expires before the line.

**Cost.** Clocks that were ahead and are corrected in several steps count as corrected by the first step only, so an export expires late by the rest. So does a restore, by at most the backup's age. A lagging cluster must restart before it imports values with a TTL.

**Tests.** The case `WRONG_BACKWARD_STEP_AFTER_LAG` in `ClockJumpTest`, and `ImportClockTest#refusesTimeOfExpiryWhileTimestampsLag`.

**Still open.** A copy that is made while most clocks are behind, before any correction, [expires its values early](../wrong-clocks.md#copies). `ClockJumpTest#restoredValueOutlivesSourceClocksThatAreStillBehind` is its expected failure.
