# L1021: A deleted file of log ends was not created again

**Found by** an independent tester of the fix for [L24](L24-undetectable-rollbacks.md), a model, on real processes. No release has that file. **Fixed.**

**Symptom.** The outside directories of two running nodes were emptied. Their counters returned within 250 ms, but `.log-ends` did not, and nothing warned. Two copies from just before a later kill then lost a confirmed write, in two runs of two.

**Cause.** `LogEndWitness` kept its first descriptor, and so wrote to the deleted file. The counter is opened by its path each time.

**Fix.** The first write of each increment opens the file again. That also follows a replaced file or a new mount. It costs a loop up to four opens a second.

**Test.** `LogEndWitnessTest#createsADeletedFileAgainAtTheNextIncrement`. The tester's script passes.
