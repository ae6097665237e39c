# H976: a release that no longer supports version 1 would refuse the snapshot of a group that has applied nothing

**Found by** seed 21813 of the simulation, at 8f968e27. **Fixed.**
It takes the simulation's test release, which supports only versions 2 and 3. By the code, a release that supports version 1 never refuses an offer for this reason.

**Symptom.** A shard served nothing for the remaining 120 s of the run. In the cluster's first second, one replica's store was damaged, and the other two restarted. The damaged replica's node already ran the test release.

**Cause.** The leader had applied no entry since its restart, so its snapshot had index 0 and a membership without a group version, which counts as version 1. `acceptsSnapshot` refused all 573 offers as below the receiver's `min_version`.
The other two replicas stayed in recovery and committed nothing, apparently because that needs the third. So the leader never applied the entry that raises the group's version.

**Fix.** A snapshot at index 0 has no rows in any format, so the lower bound does not apply to it. A checkpoint at index 0 already had that exception.

**Test.** `KnownSeedTest#damagedReplicaAcceptsSnapshotAtIndexZeroAfterAnUpgrade` runs the seed. A change of the schedule can make it miss this path.
