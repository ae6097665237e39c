# H95: undecided `check_range` intents stall a healthy leader

**Found by** an independent tester of the core, a model, in release 0.6.0.

**Symptom.** Two of six nodes were killed. 600 commits/s with a 40 s timeout each had a `check_range` on a healthy shard and a step staged on the dead one. From about 6,000 intents, most puts of other keys of the healthy shard failed: 22,992 of 24,000. With `check` steps, none of 24,000 failed. The machine was overloaded, so an idle one has a higher threshold.

**Cause,** by reading. `ClaimTable.findRangeClaims` visited every claim in `rangesByClaim` for every write.

**Fix.** `RangeClaimIndex` keeps the ranges of all claims in one sorted map. A search goes backwards from the written key, and skips from a range that excludes the key to the common prefix of the two. It reports the same claims in the same order as before, each once.

In one run of the tester's script with the fix, none of 24,000 puts failed, up to 15,341 intents. The leader's loop used 31, 27 and 31% CPU at about 5,000, 10,000 and 15,000 intents; the tester had measured 51% at 3,243. The machine's load average was about 40, against the tester's 80 to 180.

**Cost,** by reading. A write now needs several searches of the map if ranges diverge from its key at different bytes, at most one for each byte of the key, and visits each nested range that contains the key. One claim with thousands of such ranges of one long key needed one search before, and now causes [H100](H100-diverging-ranges-stall-leader.md).

**Test.** `RangeClaimIndexTest#skipsTheClaimsWhoseRangesExcludeTheKey` counts key comparisons among 10,000 claims, and fails with the linear search. `#findsTheSameClaimsInTheSameOrderAsALinearSearch` compares 50,000 random searches with a model.
