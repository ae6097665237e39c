# H95: undecided `check_range` intents stall a healthy leader

**Found by** an independent tester of the core, a model, in release 0.6.0.

**Symptom.** Two of six nodes were killed. 600 commits/s with a 40 s timeout each had a `check_range` on a healthy shard and a step staged on the dead one. From about 6,000 intents, most puts of other keys of the healthy shard failed: 22,992 of 24,000. With `check` steps, none of 24,000 failed. The machine was overloaded, so an idle one has a higher threshold.

**Cause,** by reading. `ClaimTable.findRangeClaims` visits every claim in `rangesByClaim` for every write.

**Fix.** None was attempted; the bug is open. One interval index for the shard would remove the linear search.

**Test.** None.
