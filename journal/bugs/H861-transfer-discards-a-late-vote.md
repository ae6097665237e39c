# H861: A transfer discarded the late vote of a slow leader

**Found by** CI, when a change of timing failed `BlockedMoveTest#movesLeadershipOffAnOverloadedSenderOfASnapshot`.

**Symptom.** With one of three voters down, an overloaded leader handed over. The shard had no leader for over 3 s, and then elected the overloaded node again.

**Cause.** The successor needed the previous leader's vote, which took about 800 ms. It gave up its election after 100 to 300 ms, like any other candidate, and discarded the grant. The next elections failed likewise. A trace of the simulation showed this. The rules of placement were not at fault.

**Fix.** The election of a transfer lasts 1.6 s. It has no rival, and repeats its requests at every heartbeat.

**Test.** `ElectionTest#winsATransferWithTheLateGrantOfThePreviousLeader`. `BlockedMoveTest` is unchanged.

**Cost.** If such an election cannot be won, its candidate retries later. The other voters still campaign after their own timeout.

**Left.** That case of `BlockedMoveTest` remains sensitive to timing. Of the cluster seeds 1 to 24, 6 failed before the fix and 7 after it. In both cases, two of them ended with the overloaded node as the leader, so the fix does not make that rarer. The test uses seed 1. Two causes remain:

- If the previous leader needs over 500 ms to answer and no third voter runs, the successor steps down for lack of a majority. Ordinary elections follow, which either node can win.
- The balancer hands over a loop's only shard after 3.5 to 5.5 s, when the CPU share falls below 0.75. In some seeds the node is also detected as slow within the test's 7 s, which the test forbids.
