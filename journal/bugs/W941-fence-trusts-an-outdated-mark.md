# W941: `fence` trusted the mark of an interrupted promotion

**Found by** an independent tester of the fix for [P924](L920-holes-in-the-promotion-mark.md), a model, on real processes. That fix caused it, and no release has it. **Fixed.**

**Symptom.** A `promote` was killed after its mark, and repeated with `--at` an earlier time. `fence` then reported that the promotion had all commits, although it lacked 20.

**Cause.** The mark has the timestamp that its promotion would reach, and a mark is never replaced.

**Fix.** A promotion with `--at` that finds a mark of its standby adds the file `promotion-CLUSTER_ID.limit`. `fence` then claims nothing, and exits with 1. Replacing the mark would race with a concurrent promotion.

That fix had two holes, and the file now has another name: [W1000](W1000-fence-trusts-a-late-mark.md).

**Test.** `ArchiveTest#markOfInterruptedPromotionProvesNothingAfterOneAtAnEarlierTime`, with the mutant `standby-limit-mark`.
