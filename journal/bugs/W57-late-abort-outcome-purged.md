# W57: an abort below the retention horizon loses its outcome early

- **Status.** Fixed.
- **Found by** a model, while fixing [W56](W56-late-commit-outcome-purged.md).
- **How it shows.** A staged transaction aborts after the retention period has passed its ID. The next purge deletes the record, and a resend or status query gets `EXPIRED` instead of `ABORTED`. Nothing has applied, and nothing will.
- **Cause.** The record of an abort has no timestamp, so the purge knows only the creation time in the ID.
- **Fix.** The record and backups hold the [time of the abort](../delete-versions-and-abort-times.md).
- **Test.** `RetentionTest#abortBelowHorizonIsKeptForTheRetentionPeriod` was the expected failure.
