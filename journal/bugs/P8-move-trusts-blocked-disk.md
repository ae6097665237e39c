# P8: a move removed a healthy voter while another voter's disk was blocked

**Found by** an independent tester of the operator's tools, a model.

**How it showed.** With every sync of one voter blocked, a decommission of another finished within 10 s, and left two working replicas.

**Cause.** `MoveExecutor.removeVoter` took `isCaughtUp` for health. That only says that the entries were sent and heartbeats are answered.

**Fix.** A healthy voter is removed only once each target reports that it has stored and applied the promotion's entry, and no target's disk is exhausted.

The first attempt waited while any target reported itself slow. An independent tester of the fix, a model, showed that one node with 60 ms syncs then held all moves, so that a dead
node's replicas were never rebuilt. `MoveHealthTest#finishesBesideSlowVoterThatStoresEveryEntry` covers that.

**Test.** `MoveHealthTest#keepsHealthyVoterWhileDiskOfAnotherIsBlocked`; patch `membership-removal-needs-healthy-disks`.

**Cost.** Such a move stays at four voters until the disk recovers or its node is stopped, and counts toward the limits on moves meanwhile (H15). Each removal waits for one report, up to 0.5 s.
