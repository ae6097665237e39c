# L1021: A deleted file of log ends was not created again

**Found by** an independent tester of the fix for [L24](L24-undetectable-rollbacks.md), a model, on real processes. No release has that file. **Fixed.**

**Symptom.** The outside directories of two running nodes were emptied. Their counters returned within 250 ms, but `.log-ends` did not, and nothing warned. Two copies from just before a later kill then lost a confirmed write, in two runs of two.

**Cause.** `LogEndWitness` kept its first descriptor, and so wrote to the deleted file. The counter is opened by its path each time.

**Fix.** After each increment, the counter's thread checks that the path still names the open file, and otherwise the next write opens it again. That also follows a replaced file or a new mount. The first fix reopened it at every increment, which caused [P1040](P1040-reopening-delays-commits.md).

**Test.** `LogEndWitnessTest#createsADeletedFileAgainOnlyAfterACheck`. The tester's script passes.
