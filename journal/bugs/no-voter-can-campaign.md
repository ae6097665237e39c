# A group elected nobody while both voters needed a snapshot

**Found by** Raft's seeded simulation, in one of 150,000 runs, after other changes had shifted its seeds.

**Symptom.** Both voters of a group have an interrupted snapshot install, and a learner has the newest log and an intact store. All run, and no leader is ever elected.

**Cause.** A replica without a store does not campaign, and a non-voter campaigned only when it refused a candidate.

**Fix.** A non-voter also campaigns after four election timeouts without a leader. It needs the same votes as before.

**Test.** `DemotionTest#electsADemotedReplicaIfBothVotersNeedASnapshot` failed before the fix. **Cost:** pre-votes from a non-voter that is cut off.
