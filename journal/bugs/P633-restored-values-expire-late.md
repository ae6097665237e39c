# P633: restored values expire late if the backup's timestamps are ahead

**Found by** an independent tester, a model. The fix of [L303](L303-start-with-future-clocks.md) introduced it.

**How it showed.** A primary's timestamps were 8 h ahead of its corrected clocks. A value with a TTL of 15 s, written after the correction, was still readable 20 s after a promotion, and 20 s after a restore. By the code, it stays for about 8 h.

**Cause.** The new cluster's oracle skips to the backup's timestamps, and excludes that jump from all lifetimes that began below its end. That is right only for the values from before the primary's own jump.

**Fix.** That of [L791](L791-copies-of-lagging-timestamps.md): the shards inherit the source's jumps, and cancel the exclusion of the skip. Counting the skip alone would have deleted the older values 8 h early.

**Cost.** The new cluster's timestamps are as far ahead as the source's would be, also if the backup is older than that lead.

**Test.** The cases `AHEAD_AT_START` of `ClockJumpTest.restoredValueExpiresAtItsDate`. They replace an expected failure whose backup had no history.

**Still open.** A lead that [no jump explains](../wrong-clocks.md#copies) prolongs the lifetimes in a copy. `ClockJumpTest#exportedTimeOfExpiryIsADateAfterACorrectionInTwoSteps` is an expected failure for one such history.
