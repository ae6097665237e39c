# H97: damaged replicas stayed damaged after `--accept-data-loss`

**Found by** the developer of the fix for [H79](H79-blocked-voter-keeps-its-slot.md), a model, in the simulation. It was not reproduced on real processes.

**Symptom.** One node is down, and a value is damaged on the other two. Both report that data loss blocks the group, and get `trust-disk --accept-data-loss` at once.
They discard the value but stay damaged, and reads fail with `UNAVAILABLE` until the command is repeated. That occurred with 2 of the seeds 1 to 40: 17 and 19.

**Cause.** A leader that finds damage starts a leadership transfer, and its store is `Failing` for 200 ms. In that state it still accepted a transfer to itself.

1. Node 0 finds the damage, and transfers to node 1. Node 1 finds it too, and transfers back.
2. During that election neither knows a leader, so the command starts to discard the damaged values.
3. Node 0 wins. When the discard ends, `ReplicaSet.restartDamagedReplica` counts that leader as a source for a snapshot, and skips the restart on both nodes.
4. Node 0's store becomes `Damaged`, and it steps down.

**Fix.** A replica with a damaged store ignores `TimeoutNow`, also in its first 200 ms. The sender holds the same log, so no entry depends on that election.
The seeds 1 to 300 then pass.

**Rejected,** by reading. A restart despite a leader would remove the damage mark from a replica that an intact leader can repair, and would trust it.
Retrying the restart whenever the leader is lost would apply the operator's acceptance to a later failure.
So a leader that is elected during the discard still cancels the restart. If it fails before it has sent a snapshot, the command is needed again.

**Tests.** `ElectionTest#ignoresATransferToAReplicaWithAFailingStore` has the patch `raft-failing-store-ignores-transfer`.
It and `LastCopyTest#restartsDamagedReplicasAfterOneAcceptanceOfTheLoss`, with both seeds, fail without the fix.

**Cost.** A transfer to a `Failing` replica ends by its timeout, like one to a `Damaged` replica. No format changes.
