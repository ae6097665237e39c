# L950: a directory is put back after its replacement was killed just after its recovery

**Open.** It is the rest of [L24](L24-undetectable-rollbacks.md). **Found by** that bug's fixer, a model, in the [earlier notes](../log-identity.md#when-the-counter-adopts-a-log). A unit test shows it; no loss was shown on real processes.

**Symptom.** A node starts with an empty or old directory, or an old log. Its first replica is admitted and acknowledges commits, and the node is killed before its next increment.
The previous directory or log is then put back, and counts as current. A group tolerates that alone. A loss also needs a second lost disk, while the third replica lags.

**Cause.** The previous directory must stay current until a replica of the wrong one has recovered. So the wrong one writes neither the outside counter nor the [log ends](../outside-log-ends.md) before the increment after that recovery.

**Not tried.** The replacement could write a log end from its first frame on. But then each start with an unmounted volume would make the real directory an old copy, which was the outage of [H65](H65-one-counter-for-all-groups.md).
A write at the recovery comes too late, since a replica's acknowledgments count before it learns of its admission. A fix needs an outside record for each group, written before its first acknowledgment to a leader.

**Test.** `RolledBackLogTest#recognizesALogWhoseReplacementHasRecoveredJustBeforeAKill` is the expected failure.
