# W34: a scan's cursor was accepted with another snapshot

**Found by** an independent tester of the transaction core, a model.

**How it showed.** A request with a scan's `cursor` and a newer `snapshot` continued at the newer one, so the two pages showed half of a transaction.

**Cause.** `RangeRead` preferred the request's snapshot, and did not compare it with the cursor's.

**Fix.** The request gets `INVALID_ARGUMENT`, which names both snapshots. The cursors of backup pages already include their snapshot in their checksum. For logs, see [W23](W23-stale-log-page-skips-entries.md).

**Tests.** `CursorTest#scanRefusesCursorWithAnotherSnapshot` failed before the fix.

**Cost.** None.
