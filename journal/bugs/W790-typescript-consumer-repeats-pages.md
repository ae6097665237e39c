# W790: the TypeScript consumer repeats transactions

**Found by** an independent tester, a model, on real processes, within an hour of the [change](../feed-prefetch.md) that caused it. It is in no release. **Fixed.**

**How it showed.** Under pauses and kills, `feeds.consume` yielded a page that began before the previous page's position. Behind a proxy that delayed requests, 383 of 446 transactions came twice.

**Cause.** A slow poll ended during a plain read, and started interval reads from the last page's position. They were yielded after the plain page that covered them. The Java client has the same rules, written a second time, and had a guard for this.

**Fix.** A plain read discards all intervals and sets their span to 0, so none starts before it has ended.

**Test.** `tests/feed-prefetch.test.ts`, "each commit arrives once if a poll is ... late". A late poll alone did not show it: the caller must also pause until the feed no longer counts as busy.
