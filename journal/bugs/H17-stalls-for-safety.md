# H17: after a power cut, shards wait for a missing machine

**Found by** earlier reviews, by models ([outages-without-an-operator.md](../outages-without-an-operator.md), [full-disks.md](../full-disks.md)). **Open: safety requires the wait.**

**Symptom.** After a power cut, or an upgrade that stops all nodes, A does not return. Its shards wait for it or for `cluster trust-disks`, although B and C have intact disks.

**Why no process may serve.** The running processes have the same disks, outside counters and messages in both histories. The second has one lost disk, which a group must tolerate.
The [counter](L24-undetectable-rollbacks.md) can prove that a disk is old, but not that it is current.

| History | Serving is |
|---|---|
| All three lose power at t, and B and C start | Safe |
| C loses power at t. A and B commit, and lose power. B starts from a snapshot of its machine from t, beside C | A loss |

[Automatic trust](../automatic-trust.md) ends the wait where the operator excludes the second history. [Witnesses](../witnesses.md) ended it from four machines on, and were reverted.

**Test.** `KnownOutagesTest#servesReadsAfterPowerCutWhileOneNodeStaysDown` is an expected failure.

## The other problems that had this ID

| ID | Problem |
|---|---|
| [H850](H850-restart-before-demotion.md) | A node restarts before a dead one is demoted |
| [H851](H851-death-before-readmission.md) | A voter dies before the demoted one is readmitted |
| [H852](H852-lost-disk-after-demotion.md) | A voter loses its disk after a demotion |
| [H853](H853-unverified-disk-after-demotion.md) | A voter starts on a new machine after a demotion |
| [H854](H854-damaged-replicas-are-not-merged.md) | Table files are damaged on every replica |
| [H855](H855-both-processes-exit.md) | Two processes with one node ID both exit |
| [H840](H840-one-full-disk-stops-writes.md) | One voter's full disk stops its shards' writes |
| [X841](X841-node-halts-on-a-full-disk.md) | A node halts if another program fills its disk |
| [H842](H842-repair-needs-free-space.md) | A damaged table file needs free space for its repair |

The first analysis rejected a small fix for each of the last three:

| ID | Fix | Problem |
|---|---|---|
| H840 | The other two commit, as they do once that node is stopped | It would miss the deletes that free its disk, and disks of one size fill together |
| X841 | Retry the write | The sync of A's log fails with `ENOSPC`, and Linux marks the pages clean. A second sync succeeds, and A and B commit. A loses power and B its disk, and A and C lack the commit. The log and the store must be reopened |
| H842 | Delete the damaged store, and fetch snapshots | The full nodes A, B and C have damage in the shards 1, 2 and 3. Each deletes its store, and every shard loses its intact copies |

A read also waits for an intent whose home shard is down. Either the home has acknowledged the commit, and a strict read below the intent misses it, or it has aborted, and a read of the intent is wrong.
