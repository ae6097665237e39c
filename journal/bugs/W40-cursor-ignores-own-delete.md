# W40: a client's own cursor returned entries that the transaction had deleted

**Found by** an independent tester of the fix of W36, a model.

**How it showed.** A transaction deleted a log, appended 3 entries and read it with an entry limit of 2. The record's cursor continued with the deleted entry. It was also accepted for another key, and returned that log. No release has the bug.

**Cause.** Since the fix of W36, both clients make a cursor if own appends alone reach the limit. They made it even if no stored entry remained, and it named only a snapshot.

**Fix.** The cursor is made only if a stored entry precedes the own appends, and has a hash of the key. `read` refuses it with `INVALID_ARGUMENT` for other keys, and beside another snapshot, which it had ignored.

**Tests.** `PagedReadTest#returnsNoCursorToEntriesThatTheTransactionDeleted`, `#refusesCursorBelowOwnAppendsForOtherKeysOrAnotherSnapshot` and their counterparts in `tests/client.test.ts` failed before the fix.

**Cost.** Own appends beyond the limit are omitted without a cursor if the log has no stored entry. No cursor ever returned them.

**Still open.** This cursor reads at the transaction's snapshot, so it expires with it, while a node's cursor takes a new snapshot. The client could skip the newer entries at a new snapshot, but that takes any number of requests on a busy log. `PagedReadTest#cursorBelowOwnAppendsDoesNotNeedTheTransactionsSnapshot` is the expected failure.
