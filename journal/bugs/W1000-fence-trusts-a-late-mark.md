# W1000: `fence` trusted a mark that arrived during `promote --at`

**Found by** an independent tester of the fix for [W941](W941-fence-trusts-an-outdated-mark.md), a model, on real processes. No release has it. **Fixed.**

**Symptom.** `fence` reported that a promotion had all commits, although `promote --at` had left out 20. In one case, the stalled upload of a killed promotion's mark arrived late. In the other, the store refused the limit's upload, and a rerun without `--at` did not repeat it.

**Cause.** A promotion wrote its limit only if it had `--at` and had listed a mark. `fence` never asked the standby.

**Fix.** Every promotion that knows an upper bound, from `--at` or from an earlier decision, writes the empty file `promotion-CLUSTER_ID.TIMESTAMP.limit`. `fence` trusts a mark only if no limit is below it. With `--standby-endpoints`, the timestamp that the standby has chosen is one more limit. The name has the timestamp, so that `fence && promote --at` can still be repeated.

**What stays.** A promotion that cannot write its limit goes on, and says that it could not mark the archive. Until its rerun, only `--standby-endpoints` reveals it, as with any promotion that could not mark the archive. Refusing it would let a failing archive prevent a promotion.

**Cost.** One more empty file for such a promotion. A `fence` with `--standby-endpoints` now needs the standby to answer also after a promotion has begun.

**Tests.** `ArchiveTest#markThatArrivesDuringAPromotionAtAnEarlierTimeProvesNothing` and `#limitAtTheTimestampOfAMarkKeepsItsProof`. Another tester noticed that no test checked the timestamp in a real promotion's mark, which `#promotionWaitsForItsMarkAndIncludesTheFilesBeforeIt` now does.
