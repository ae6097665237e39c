# L15: a lost voter and a second process split a group

**Found by** an independent tester of suspected losses, a model, on real processes. New in 0.4.0 (45836771).

**Symptom.** A is wiped, and the leader B names it, but A has not received that entry, so it is still lost. B is paused, a second
process of B starts from a current clone, and C restarts. They win an all-voter election with A's vote, and commit an edit. Then A and the
first B commit another edit of the same version.

**Cause.** `Election.chooseNonce` left every lost voter's slot vacant. The new quorum {second B, C} then shared no process with the old
majority {A, first B}. The argument for the vacant slot assumed that a lost process is named nowhere.

**Fix.** A process records whether any leader may have named it, and says so in its vote. That is the case once it has acknowledged an
entry, campaigned, or cast a vote whose winner names it. Only the slot of any other process stays vacant. The winner's own membership would not
suffice, because the admission may be only in the first B's log. The tester's sketch covered acknowledgments; votes were added because an election of two
voters names a lost one without any.

**Tests.** Each failed before the fix.

- `TwinTest#keepsTheSlotOfALostVoterThatAnEarlierMembershipNames`.
- `ModelCheckTest#losesNoCommitThroughASecondProcessBesideAnEmptyDisk`: "the leader of term=5 lacks committed index=12".
- The variant `TWIN_BESIDE_EMPTY_DISK` of Raft's `SimulationTest`: "two leaders in term=4".

Neither checker had allowed a second process while another disk was empty.

**Cost.** If the other two voters restart while a wiped one, which keeps running, is replaying the log, the group waits until it has caught up.
A power cut of all three is unaffected. Votes have two more fields.
