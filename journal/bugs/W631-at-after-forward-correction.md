# W631: `--at` includes later commits while timestamps are behind

**Found by** an independent tester, a model.

**How it showed.** After a stop of 40 s, all nodes started with the time of the stop, and their clocks were then corrected. `export --at` with a time after the correction included a commit that was made 15 s later.

**Cause.** A replica of the oracle reports a forward step of its clock only at 1%, so that a wrong time server cannot make timestamps jump. The leader therefore never learns of the step, and records no date correction. Timestamps stay behind for 100 times the step, or until the nodes restart. `status` reports a difference of over a minute.

**Fix.** From cluster version 2 on, the clock poll also returns each replica's plain wall clock. Timestamps and lifetimes still follow the limited clocks, and dates follow a quorum of the plain ones. A forward step is a correction with a negative lead, which shrinks by 1% of the time that passes.

The dates that the step skipped are uncertain, since the commits before it may belong there. That interval is derived from the corrections, not stored. If it were stored, a wrong step of a year would make `--at` refuse a year of right dates after its correction.

**Left.** If the clocks were behind for 30 s after a boot, they showed the 30 s after the stop a second time. A time in those 30 s selects commits from after the boot. No node knows since when its clock was wrong.

The same history also lost data: [L780](L780-restart-after-forward-step.md).

**Tests.** `ClockJumpTest.datesAreRightAfterForwardCorrection`, `datesAreRightAfterWrongForwardStep`, `forwardStepDoesNotRaiseOutcomeHorizon`, and `RequestedTimeTest.appliesRecordedForwardStep`.
