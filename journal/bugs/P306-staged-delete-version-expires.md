# P306: A staged condition on a delete's version aborts although it holds

**Found by** an independent tester, a model.

**Symptom.** A put that expected the commit timestamp of the key's deletion was staged at once, and committed 80 s and one restart later. It aborted with `SNAPSHOT_EXPIRED` although nobody had written the key, in 2 of 2 runs. The version from a read worked.

**Cause.** Staging registers only the conditions that have a snapshot. So the tombstone is collected, and `KeySteps.mayBeErasedDeletion` finds the version below the tombstone horizon.

**Fix.** For a step whose expected version may be a deletion's, which is an odd timestamp, the leader registers the timestamp before it as the condition's snapshot. It does so in the existing field of the command, which replicas of release 0.8.0 apply alike.

Making that the step's snapshot everywhere would have been wrong. A value has an odd version too if its transaction deleted something else, and staging would refuse a condition on any such value that is over a minute old. So an old version registers nothing, and is no reason for a refusal.

**Tests.** `StagedDeleteVersionTest#staysCheckableUntilTransactionEnds` was the expected failure. `#stagesAConditionOnAnOldValueThatADeletingTransactionWrote` guards the other case.

**Cost.** Such a staged step retains its shard's tombstones, as one with a snapshot does.
