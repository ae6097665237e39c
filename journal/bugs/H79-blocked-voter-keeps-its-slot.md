# H79: a voter with a blocked disk was never demoted

**Found by** an independent tester of the core, a model, on real processes.

**Symptom.** Every sync of one of three nodes blocks, and the cluster keeps serving. When another node restarts, even a minute later, all commits and reads fail.

**Cause.** The blocked follower answers heartbeats, so it was never absent. The entry that retires the restarted process then needs the blocked disk.

**Fix.** A replica reports a disk operation that has waited for 1 s. Only a stored entry then ends its absence, so it is demoted after 25 s, also in idle groups.
Such a voter is not demoted while the leader's disk is blocked, or the others could commit only with a blocked one: the group needs whichever disk returns first.

**A regression,** in no release: that exception first covered every demotion. A tester of the fix, a model, showed that a dead voter then kept its slot beside syncs of 1.2 s,
so that the next restart stopped the cluster. `DemotionTest#demotesADeadVoterBesideDisksWithLongWaits` failed before the correction.

**Rejected.** Requiring progress of every voter behind the commit index would demote one that installs a long snapshot or is behind a cut link, and would miss idle groups.

**Tests.** `KnownOutagesTest#servesAfterRestartBesideFollowerWithBlockedDisk` failed before. `DemotionTest#demotesAVoterWithABlockedDiskUntilItStoresEntries`
and `#retiresNoVoterBesideAnotherBlockedDisk` have the patches `raft-blocked-disk-*`.

**Cost.** A blocked disk now has the stalls of a dead node ([H17](H17-stalls-for-safety.md)): if another voter dies before the demoted one is readmitted, the group waits.

## A silent voter beside a blocked disk

That correction restored an older stall, which another tester, a model, showed in 2 of 2 runs. A voter that was silent for 25 s beside a blocked disk was retired by an entry that needed that disk,
so its return did not help.

**Fix.** If the other voters need a disk with a reported wait, the leader first appends an empty entry, and demotes only when that commits. A slow disk commits it.
Beside a blocked disk, the silent voter's return does.

**Tests.** `DemotionTest#commitsWithAVoterThatReturnsBesideABlockedDisk` failed before, and has the patch `raft-blocked-disk-empty-entry`. `#delaysEachDemotionUntilABlockedDiskResumes` covers a repeated absence.

**Cost.** Beside a slow disk, a demotion takes one more sync.

## A disk whose wait is not reported yet

The stall remained if the disk blocked within 1.5 s before the demotion, or 6.5 s in an idle loop. An empty entry before *every* demotion was withdrawn at first, because its timing made a test meet [H97](H97-damaged-replica-accepts-leadership-transfer.md).

**Fix.** With H97 fixed, every demotion now follows an empty entry, and the condition is deleted.

**Test.** `DemotionTest#commitsWithAVoterThatReturnsBesideAnUnreportedBlockedDisk`, an expected failure before.

**Cost.** Each demotion takes one more sync.

**What safety requires.** A disk can still block in the one round trip between that entry and the demotion. A leader must act on the newest membership in its log, since it cannot know who else holds it, so it cannot withdraw the demotion.

**Expected failure.** `DemotionTest#commitsWithAVoterThatReturnsBesideADiskThatBlocksDuringItsDemotion`. Its assertion holds if the disk blocks before the empty entry.
