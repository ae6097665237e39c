# H851: a shard waits if a voter dies before the demoted one is readmitted

**Found by** earlier reviews, by models ([outages-without-an-operator.md](../outages-without-an-operator.md)), as a part of [H17](H17-stalls-for-safety.md). **Open: safety requires the wait.**

**Symptom.** C is demoted. A dies, and C returns. B and C wait for A.

**Why no process may serve.** The running processes have the same disks, outside counters and messages in both histories. The second has one lost disk, which a group must tolerate.

| History | Serving is |
|---|---|
| C stops at t. Later A dies, and C starts | Safe |
| C's machine is copied at t. B is cut off, and A and C continue by the rule that the first history asks for. They commit, A dies, and C starts from the copy | A loss |

So a rule that lets one voter continue with the demoted replica contradicts itself. [Automatic trust](../automatic-trust.md) is that rule, for an operator who excludes the copy.

**Test.** `KnownOutagesTest#servesReadsIfVoterDiesBeforeTheReadmissionOfADemotedNode` is an expected failure.
