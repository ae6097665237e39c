# H970: a rebuilt replica had a row that its source lacked, and its shard stopped

**Found by** a model, in the simulation, while it wrote the expected failure for [L307](L307-paused-recovery.md). It was not run on real processes. Release 0.8.0 has the same code. **Fixed.**

**Symptom.** After an accepted loss, the two listed nodes returned and were rebuilt from the survivor. The next comparison found that one of them differed. Two unverified copies cannot outvote each other, so all three replicas were quarantined, and the shard refused every request.

**Cause.** `VersionedStore.deleteAllRows` replaced the filter of the final records, but kept the flag that it had changed. The checkpoint at the end of the install then stored the empty filter, and digests include that row. A source has the row only once it has stored an outcome. So the bug needs a source without any outcome, and a replica with one that is newer than its last checkpoint.

**Fix.** `deleteAllRows` clears the flag. That costs nothing.

**Test.** `SliceDigesterTest#rebuiltReplicaMatchesASourceWithoutFinalRecords` fails without the fix, and so does the test of L307.
