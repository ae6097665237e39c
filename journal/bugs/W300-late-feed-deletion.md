# W300: a late copy of a feed's deletion hit the next feed of that name

**Found by** an independent tester, a model, on real processes of 0.8.0. Two testers found it, one with a paused node and one with a link that stalled for 0.7 s. After `delete` and `create` had succeeded, the new feed vanished, or returned 0 of 5 commits without an error.

**Cause.** A shard knew a feed only by its name, and applied creations and deletions in the order of their arrival.

**Fix.** Each creation and deletion has an oracle timestamp, which the clients take from a list of the feeds. A node adds one to a request that has none. A shard remembers the last timestamp of each name, also of a deleted one, and ignores lower ones. It keeps 128 names, and an evicted timestamp counts for all names that it lacks. See [the rule for late requests](../late-requests.md).

The same mistake was in the leader: it could queue the expiry of an old feed behind that feed's deletion and the next creation. It now proposes none while either is pending.

**Cost.** A list before each creation or deletion, and one state row, from cluster version 2 on.

**Tests.** `LateAdministrationTest`, `PausedAdministrationTest`, `FeedAdministrationTest`, and `feed.test.ts` for TypeScript and HTTP.

**Left.** If a caller sends no timestamp, as the clients of 0.8.0 do, a copy that waits in front of a paused node counts as new. No node can tell it from a new request. The bug also remains until the upgrade is finalized.

**Expected failure.** `LateAdministrationTest#keepsTheNextFeedAfterALateDeletionWithoutATimestamp`. Its assertion holds if the late deletion has a timestamp.
