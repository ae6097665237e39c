# L930: two copies from before `finalize` still lost commits on new machines

**Found by** an independent tester of the fix for [L858](L858-copies-on-new-machines.md), a model, on real processes. **Fixed.**

**Symptom.** Two data directories are copied just before an upgrade is finalized. Later both start on new machines beside a lagging third, and the cluster serves their old values.

**Cause.** The mark `relocated` was gated on cluster version 2. But the version came from the copy's own map, which is as old as the copy.

**Fix.** The mark is written at every version, and counts only beside `unverified`. Release 0.8.0 ignores the first and removes the second, so a rollback of the release leaves nothing in effect.

**Test.** `RollbackDetectorTest#marksACopyOfClusterVersion1AsRelocated`, with the mutant `rollback-relocated-version`.

**Cost.** L858's waits also apply before the finalization. **Limit.** A candidate that still runs 0.8.0 ignores the evidence.
