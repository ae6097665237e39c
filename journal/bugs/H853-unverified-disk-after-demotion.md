# H853: a shard waits if a voter starts on a new machine after a demotion

**Found by** earlier reviews, by models ([outages-without-an-operator.md](../outages-without-an-operator.md)), as a part of [H17](H17-stalls-for-safety.md). **Open: safety requires the wait.**

**Symptom.** C is demoted and down. B starts with its current data directory, but without its outside counter. A and B wait for C, or for a trust. This is the cost of the fix for [L105](L105-unverified-copy-after-a-trust.md).

**Why no process may serve.** The running processes have the same disks, outside counters and messages in both histories. The second has one lost disk, which a group must tolerate.

| History | Serving is |
|---|---|
| A is cut off from t on. B stops at t, and its directory moves to a new machine | Safe |
| A is cut off from t on, and B's directory is copied at t. C returns, is trusted, and commits with B. C stops, and the copy starts on a new machine | A loss |

An outside counter on a volume that moves with the node avoids the wait.

**Test.** `RolledBackDiskTest#recoversACopyOfOneOfTwoVotersOnceTheDemotedOneReturns` asserts the wait, and `ModelCheckTest#losesNoCommitThroughACopyAfterAnAutomaticTrust` finds the loss without it.

**Expected failure.** `KnownOutagesTest#servesReadsIfVoterLosesItsOutsideCounterAfterTheDemotionOfADeadNode` states the availability that the wait costs. Its assertion holds if the voter keeps its counter. A fix must give the nodes a way to tell the two histories apart, or it fails the two tests above.
