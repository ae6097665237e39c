# L791: copies of a cluster whose timestamps were behind expire values early

**Found by** an independent tester, a model, on real processes, while it tested the fixes of [L780](L780-restart-after-forward-step.md) and [L632](L632-import-while-timestamps-are-ahead.md). It is no regression.

**How it showed.** A node booted 8 h behind, and its clock was corrected. A value with a TTL of 2 h was then written. `import` of an export counted it as expired, and it was absent seconds after a restore and after a promotion.

**Cause.** `expires_at` is a timestamp, and no copy carries the source's clock history. [P633](P633-restored-values-expire-late.md) is the harmless direction of the same fault. So is W792: `import` into a cluster whose timestamps are behind prolongs lifetimes by that lag, and stores values that have expired within it.

**Fix.** One class, `ExpiryDates`, gives each value its date of expiry from the cluster's clock history. [The design](../wrong-clocks.md#copies) has the options.

- An export has that date in `expires_at`, and an import converts it with the lead of its own cluster. A cluster that lags refuses such lines ([L922](L921-copies-follow-wrong-clocks.md)).
- A manifest and an archive carry the history. The request that finishes a restore or a promotion stores the resulting shifts in each shard, whose expirer adds them to the oracle's jumps.

**Cost.** Nothing on the path of a save. A backup of a cluster whose clocks have been wrong has `format_version` 4, which 0.8.0 refuses. Such a primary's standby must be at cluster version 2 before its promotion. A line that was taken from a read of a lagging cluster, and not from an export, now counts as a date also in that same cluster.

**Tests.** `ClockJumpTest.exportedTimeOfExpiryIsADate` and `.restoredValueExpiresAtItsDate`, with six mutants, and `ArchiveTest#copiesKeepTheDateOfExpiryOfLaggingTimestamps` on a real node. The first replaces an expected failure that demanded the date from a *read*, where `expires_at` must stay comparable with the snapshot.
