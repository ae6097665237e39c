# H100: thousands of ranges that diverge from one long key stall a leader

Fixed in 0.8.0. **Found by** an independent tester of the fix for [H95](H95-range-intents-stall-leader.md), a model. That fix caused it.

**Symptom.** One undecided commit had 4,000 `check_range` steps with the prefixes `a0`, `aa0` and so on. Beside 40 puts/s of keys that began with 4,000 times `a`, 57 to 87% of the shard's unrelated puts failed, in 3 of 3 runs. None failed with 500 prefixes, or in 0.6.0.

**Cause.** `RangeClaimIndex.findClaims` copies a common prefix and searches again for each diverging range, which is quadratic in the key's length.

**Fix.** The claims are in an [interval tree](../bounded-scans.md), whose search does not depend on shared prefixes.

**Test.** `RangeClaimIndexTest#skipsTheRangesOfOneClaimThatDivergeFromTheKeyAtEveryByte` now passes. The cluster scenario was not repeated.
