# H1: a follower with a full disk stops reads after a restart

**Found by** two independent testers, models, on real processes. **Fixed,** but for a fraction of a second.

**Symptom.** One node's disk falls below half of its reserve. After a restart of another node, or of all, its shards serve no read.

**Cause.** That follower dropped every record above 4 KiB, so one entry that was in flight kept it from storing any later one. It answered heartbeats and stayed
a voter. The first entry of an all-voter election needs every voter, and never committed.

**Fix.** An exhausted node takes larger entries up to a quarter of its available space (`DiskSpaceMonitor.tryAcceptRaftRecord`).
A voter that reports an exhausted disk and lacks committed entries does not count as caught up, and is demoted after 25 s without progress.

**Tests.** `KnownOutagesTest#servesReadsAfterRestartBesideFollowerWithFullDisk`, an expected failure before, and
`DemotionTest#demotesAVoterWithAFullDiskOnlyOnceItLacksCommittedEntries`.

**Cost.** Those entries use space that flushes and compactions had.

**Rejected.** Giving that allowance only while another voter is impaired caused [H37](H37-exhausted-followers-drop-entries.md). Dropping heartbeats too would demote the follower with less code, but two full followers would then stop reads.

## A backlog that does not fit

Such a follower is a failed replica, and another restart in the 25 s before its demotion stalled the group. With [H840](H840-one-full-disk-stops-writes.md), every lasting shortage leads to such a backlog.

**Fix.** The 25 s wait for a voter that may return by itself. One that reports an exhausted disk, and has missed the same committed entry twice or needs a snapshot, will not. It is demoted at once, which takes two heartbeats.

**Rejected.** A shorter timeout without progress: it would also demote an exhausted follower whose disk is merely slow. Leaving its slot vacant in an all-voter election, as for a lost replica: that is safe only for a process that no leader can have named.

**Test.** `FullDiskBacklogTest#servesReadsAfterRestartBesideFollowerWithoutRoomForItsBacklog`, an expected failure before, with the mutation `raft-full-disk-early-demotion`.

**Cost.** If another voter dies in those 25 s, freeing the space no longer ends the stall: the group waits for the dead voter or for `trust-disk`. A restart within those two heartbeats still stalls it, as beside a dead node ([H17](H17-stalls-for-safety.md)).

**Expected failure.** `KnownOutagesTest#servesReadsAfterRestartBeforeTheDemotionOfAFollowerThatDropsEntries`. Its assertion holds if the restart comes 1 s later.
