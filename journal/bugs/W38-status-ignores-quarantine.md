# W38: `status`, `safe-to-stop` and `drain` ignored a quarantined replica

**Found by** an independent tester of the operator's tools, a model.

**How it showed.** While one replica was quarantined, `status` found no problem, and `drain` approved the stop of another. The shard then refused all requests.

**Cause.** A replica reported only `inconsistent`, not a quarantine.

**Fix.** It reports `quarantined`. `status` names it, and neither the stop check nor the status page counts it as healthy.

**Still open (H22).** If a voter fails meanwhile and is demoted, `ReplicaComparator.decideVerdict` counts the outvoted replica as half of the two that remain, and
quarantines both until the third returns. `KnownOutagesTest#servesReadsIfVoterStopsBesideOutvotedReplica` shows it.

**Test.** `StopSafetyTest#doesNotCountQuarantinedReplica`; patch `operator-stop-quarantine`.

**Cost.** None.
