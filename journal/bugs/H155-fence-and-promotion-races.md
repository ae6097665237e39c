# H155: `fence` ignores a gap, and a follower passes the time of `promote --at`

**Found by** a review by a model, and then shown on real processes by an independent tester, also a model. **Fixed.**

**Symptom.** `fence` succeeded although the standby could not pass a gap, so neither cluster served. A follower that passed `--at` just before the shards stopped left a standby that could never follow again. A third part, two followers that start together, was fixed earlier.

**Cause.** `fence` checked only the files after the newest full backup, which a standby does not use. Stopping the shards was irreversible.

**Fix.** `fence` assumes that the standby may be at any time since the oldest full backup, and refuses any later gap. `--standby-endpoints` replaces that assumption with the standby's position. A promotion that finds its time passed resumes the shards. Shard 0 decides between that and a timestamp, and an epoch makes delayed requests harmless. A follower waits up to 10 s for that decision.

A conditional stop was rejected, since it can succeed on some shards only.

**Cost.** After a gap, `fence` needs `--standby-endpoints` until the gap is pruned. Resuming needs cluster version 2. At version 1 the shards stay stopped until the upgrade is finalized, and the command says so. A rerun then resumes them, as it does after a promotion that was killed before it could. Refusing `--at` at version 1 was rejected, since it is the only way to promote in front of a gap.

**Test.** `StandbyClusterTest#fenceRefusesAGapUntilAStandbyHasPassedIt`, `ArchiveTest#standbyFollowsOnIfItPassesTheTimeOfAPromotionJustBeforeTheStop`, `#standbyAtVersion1WaitsForItsFinalization`, and `StandbyTest#promotionCanBeAbandonedOnlyUntilItHasItsTimestamp`.

`ArchiveTest#standbyAtVersion1FollowsOnIfItPassesTheTimeOfAPromotion` is the expected failure for cluster version 1.
