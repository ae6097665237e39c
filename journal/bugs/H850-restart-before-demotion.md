# H850: a shard waits if a node restarts before a dead one is demoted

**Found by** earlier reviews, by models ([outages-without-an-operator.md](../outages-without-an-operator.md)), as a part of [H17](H17-stalls-for-safety.md). **Open: safety requires the wait.**

**Symptom.** A dies, and B restarts within 25 s. Their shards wait for A, although B and C run with intact disks.

**Why no process may serve.** The running processes have the same disks, outside counters and messages in both histories. The second has one lost disk, which a group must tolerate.

| History | Serving is |
|---|---|
| C is cut off from t on. A dies at t, and B restarts | Safe |
| C is cut off from t on. A and B commit, A dies, and B starts from a snapshot of its machine from t | A loss |

A shorter demotion delay narrows the window, and widens those of [H851](H851-death-before-readmission.md) and [H852](H852-lost-disk-after-demotion.md), since every reboot would then demote its node.
[Automatic trust](../automatic-trust.md) ends the wait where the operator excludes the second history.

**Test.** `KnownOutagesTest#servesReadsAfterRestartBeforeTheDemotionOfADeadNode` is an expected failure.
