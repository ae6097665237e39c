# H27: `allow_stale` reads with a short timeout almost all failed

**Found by** an independent tester of client histories, a model.

**How it showed.** With an intent stranded on a counter, 600 stale reads a second with a timeout of 450 ms got `UNAVAILABLE` or `OVERLOADED`, although each needs only 265 ms.

**Cause.** An answer after half of its timeout counts as load, also if the time was the fixed wait of 250 ms for the intent. The credits stayed at their minimum, and reads that had waited for one had too little time left.

**Fix.** The run time of a read starts again when it falls back to an older snapshot.

**Tests.** `LongOutageReadTest#readsWithShortTimeoutGetEnoughCredits` failed before the fix.

**Cost.** None. Some reads still fail while the credits grow at the start of the outage.
