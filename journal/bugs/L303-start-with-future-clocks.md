# L303: one start with future clocks deleted data and refused new IDs

**Found by** an independent tester, a model. The project knew that timestamps would jump, but not what followed.

**How it showed.** All nodes ran for 10 to 40 s with clocks 8 h ahead. A value with a TTL, an outcome, a staged transaction and a feed expired. After the correction, every new ID got `EXPIRED` for 7 h, also in a restored cluster, and `export --at NOW` silently omitted commits. `status` found no problem.

**Cause.** Such a start looks like a downtime, and a timestamp was at once the order of commits, the measure of lifetimes and the date.

**Fix.** The oracle replicates its jumps and the corrections of its date. A jump counts toward lifetimes, the outcome horizon and an archive's `--keep` only after the clocks have stood by it for an hour. `status` and an alert show it. The archive records the corrections, so `--at` takes the true time, and refuses a time inside the wrong period. See [wrong clocks](../wrong-clocks.md).

**Test.** `ClockJumpTest`, `LifetimeSimulationTest`, `RequestedTimeTest`, `ClockProblemsTest`.

**Cost.** After a real downtime, what was due during it stays for up to an hour longer, and `status` reports a downtime of over 10 minutes for that hour. Each loop that leads a shard asks for the history once a second, less often in a large cluster. The history, and the start of a staged transaction or pin, need cluster version 2.

**What remains.** Clocks that stay wrong for over an hour have the old effects on lifetimes and IDs.

**Expected failures.** `ClockJumpTest#valueOutlivesFutureClocksThatLastOverAnHour` and `#newIdCommitsAfterFutureClocksThatLastOverAnHour`. Both assertions hold if the clocks are corrected after 50 minutes. Until the correction, the nodes cannot tell that history from the one in `#downtimeCountsAfterAnHour`.
