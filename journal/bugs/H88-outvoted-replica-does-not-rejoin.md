# H88: a damaged replica does not rejoin after an accepted loss has outvoted it

**Found by** an independent tester of the fix of L45, a model, on real processes.

**Symptom.** Two wiped nodes accept a data loss, while the third, which has a damaged value, is paused for 6 s. That node is still not ready 40 s later, also after the damaged key is overwritten.
It showed in 3 of 3 runs, and in 0 of 2 with a pause of 2.5 s.

**Causes.** The replica compared the new leader's admission index with a membership index of its abandoned log, and dropped that leader's messages.
It also accepted no snapshot that ended below its own commit index.

**Fix.** A replica that needs a snapshot follows a leader whose term shows an accepted loss after the replica's last commit. It discards its own admission index,
and accepts that leader's snapshot at any index. The leader still verifies its copy and salvages its lost values before the erasure.
A pause alone no longer causes the loss ([L45](L45-accepted-loss-outvotes-damaged-replica.md)).

**Test.** `AcceptedLossTest#repairsADamagedReplicaWhoseCommitsWereDiscarded`, which failed in all three forms before the fix.

**Cost.** The snapshot erases the last copy of the commits that the operator gave up. An intact replica with such commits must still be wiped before it starts, as the command says.
