# H70: a staged step kept a shard down after the loss of a value was accepted

**Found by** an independent tester of the fix of [L19](L19-salvage-misses-log-copy.md), a model, on real processes. No release had it for staged steps.

**How it showed.** A value was damaged on all three replicas, and a staged step had its key, length and checksum. After `trust-disk --accept-data-loss` on each node, the shard still refused
all requests. `status` advised the same command, which had no effect.

**Cause.** The first trusted replica became the leader. The others then knew a leader, and ignored the command because they expected its snapshot. But the leader sends none to a replica that may hold
a lost value. Only an overwrite ends that wait, and it needs a majority. An unresolved intent or a failed read has the same effect.

**Fix.** A damaged replica also obeys the command if it has sent its leader an inconclusive reply within the last minute (`ValueSalvager.blocksSnapshotFrom`). It gives up only its damaged blobs, and catches up from the log.
It is still not erased. For a stalled shard with lost values, `status` names the damaged replicas and that command.

Rejected: ignoring the steps of aborted transactions. An open transaction would still block the repair.

**Tests.** `LastCopyTest#acceptsLossOnFollowersWhoseStagedStepBlocksTheirRepair` failed before, and its patch is `repair-trust-blocked-follower`. `#keepsAStagedStepOnceItsReplicaAcceptsTheLoss` and
`#keepsAnUnresolvedIntentOnceItsReplicaAcceptsTheLoss` check that no snapshot replaces the last copy. `InconsistentStatusTest#namesDamagedReplicasThatMayHoldLostValue` checks the advice.

**Cost and limits.** No format changed. A command between the leader's election and that reply is ignored, and must be repeated. If no follower can catch up from the leader's log,
the manual's remedy still applies: stop the leader's node, and repeat the command.

With the fix, the procedure succeeded in one run on three real processes with an open staged step.

Since 0.8.0 the salvage [takes such a step by its content hash](../row-checksums.md), so only a failed read still blocks a repair. The first three tests were replaced by
`#salvagesAValueFromTheStagedStepOfAnotherTransaction` and `#acceptsLossOnFollowersWhoseFailedReadsBlockTheirRepair`.
