# L791: copies of a cluster whose timestamps were behind expire values early (open)

**Found by** an independent tester, a model, on real processes, while it tested the fixes of [L780](L780-restart-after-forward-step.md) and [L632](L632-import-while-timestamps-are-ahead.md). It is no regression.

**How it showed.** A node booted 8 h behind, and its clock was corrected. A value with a TTL of 2 h was then written. `import` of an export counted it as expired, and it was absent seconds after a restore and after a promotion.

**Cause.** `expires_at` is a timestamp, and no copy carries the source's clock history. [P633](P633-restored-values-expire-late.md) is the harmless direction of the same fault. So is W792: `import` into a cluster whose timestamps are behind prolongs lifetimes by that lag, and stores values that have expired within it.

**Not fixed,** for lack of time. Left to try, as one rule for all three: whatever leaves a cluster carries the *date* of expiry, and whatever enters one converts it back. Exports, backup pages and change files all need that.

**Test.** `ClockJumpTest.timeOfExpiryIsInTheFutureAfterForwardCorrection`, an expected failure, shows the cause.
