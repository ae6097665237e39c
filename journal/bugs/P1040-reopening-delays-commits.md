# P1040: Reopening the file of log ends delayed commits on a network volume

**Found by** an independent tester of the first fix for [L1021](L1021-deleted-log-ends-stay-absent.md), a model, on real processes. That fix caused it, and no release has it. **Fixed.**

**Symptom.** The outside directory was on a FUSE volume whose opens and closes took 0.1 s, while writes were cached, as on NFS. The commits' p90 rose from about 0.03 s to between 0.13 and 0.19 s, without a warning.

**Cause.** The first frame of each increment closed and opened the file. The fast writes between those reset the count of [slow writes](P1020-slow-outside-volume-delays-commits.md). The author had chosen that over a comparison of the file's identity because it was shorter.

**Fix.** The counter's thread compares that identity, and the log's thread reopens the file only after a change.

**Test.** `LogEndWitnessTest#createsADeletedFileAgainOnlyAfterACheck`. Only the testers' scripts cover the call from the counter's thread.
