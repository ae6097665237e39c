# P8: a move removed a healthy voter while another voter's disk was blocked

**Found by** an independent tester of the operator's tools, a model.

**How it showed.** With every sync of one voter blocked, a decommission of another finished within 10 s, and left two working replicas.

**Cause.** `MoveExecutor.removeVoter` took `isCaughtUp` for health. That only says that the entries were sent and heartbeats are answered.

**Fix.** A healthy voter is removed only while no target reports itself slow or its disk exhausted. `isCaughtUp` is unchanged, since a match index
that must equal the commit index would seldom hold under load.

**Test.** `MoveHealthTest#keepsHealthyVoterWhileDiskOfAnotherIsBlocked`; patch `membership-removal-needs-healthy-disks`.

**Cost.** Such a move stays at four voters until the disk recovers or its node is stopped.
