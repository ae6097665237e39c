# L871: A restart after a forward step of the clocks made every new ID `EXPIRED`

**Found by** an independent tester, a model, on real processes. Its form with a rolling restart came from the [handling of wrong clocks](../wrong-clocks.md), which is in no release. **Fixed.**

**Symptom.** With a retention of an hour, all clocks stepped 8 h ahead, two nodes restarted, and the clocks were corrected 10 s later. No commit with a new version 7 UUID succeeded for the next 7 h.

**Cause.** A jump that ends a lag never counts toward lifetimes, so it has no unconfirmed part. The outcome horizon subtracted only unconfirmed parts from the date, and so took that jump as confirmed at once.
One field answered two questions: whether time has passed, and whether the date can be trusted.

**Fix.** Every jump is unconfirmed as a date for its first hour. `status` and the alert use the same sum, so they now also show a jump that ends a lag.

**Cost.** After such a jump, outcomes are purged up to an hour later.

**Test.** `ClockJumpTest#newIdOutlivesRestartAfterForwardStep`, with the mutant `lifetime-recent-jump-date`.
