# L32: accepting data loss for one shard let an outvoted replica of another replace its majority

**Found by** an independent tester, a model, by reading. Reproduced in the simulation.

**Symptom.** A replica with a wrong row was outvoted, and for a moment knew no leader or was the leader. `trust-disk --accept-data-loss` on its node, meant for another shard,
ended its quarantine. The next pass replaced both correct replicas with it.

**Cause.** The command covers every inconsistent replica of the node, and an outvoted one counted as inconsistent in both states. A trusted replica overrules any majority.

**Fix.** An outvoted replica is inconsistent only after it has led for 10 s without finding a successor. Trusting it only ends its quarantine: a majority that returns still replaces it.

**Tests.** In `ReplicaComparisonTest`: `trustsNoOutvotedReplicaThatKnowsNoLeader`, `trustsNoOutvotedLeaderBeforeItsHandover` and `trustedOutvotedLeaderReplacesNoMajority`,
with the patches `scrub-trust-*`. `trustedOutvotedReplicaRebuildsWipedPeers` shows that the last replica can still be trusted.

**Cost.** If an outvoted replica is a shard's last, the operator runs the command a second time, 10 s after its election.

Before that, the command printed "nothing changed" and exited with 0, as an independent tester, a model, reported. It now names the quarantined groups and the next step, and exits with 1
(`TrustDiskCommandTest#reportsQuarantinedReplicasThatHaveNoOtherLeader`).
