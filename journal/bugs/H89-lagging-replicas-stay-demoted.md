# H89: two demoted replicas of five are not readmitted under load

Fixed for replicas that keep up with the load. Open for slower ones.

**Found by** the simulation: seed 32250 at `95d13ce6`, the only failure among the first 41,000.

**Symptom.** Two minutes after the last fault, two nodes are not ready. Their replicas of one shard are demoted, and trail the leader by about 130 of 25,000 entries, as one voter does. The shard serves.

**Cause.** The first readmission raises the majority, so `MembershipPlanner` requires a replica that has been sent the whole committed log. A replica that is slower than the load never is.

**Fix.** A demoted replica is also readmitted if it has stored, within an election timeout, what was committed when that time began. A commit that needs it then waits about as long as for an election.
That is a steady lag like the seed's. The seed itself no longer runs the same way.

**For a replica that is slower than the load,** these were considered, and not built:

| Fix | Problem |
|---|---|
| Readmit a replica that trails | If a voter trails too, as in the seed, no entry commits until one of them has stored its whole backlog |
| Do so only while all three voters are caught up | It does not cover the seed. The failure of one of the three then causes the same stall, where today there is none |
| Throttle the leader until a replica has caught up | It is a new mechanism, with which a slow replica that has no vote limits the shard |

**Tests.** `LaggingReadmissionTest#readmitsBothReplicasThatKeepUpWithTheLoad` has the mutant `raft-demotion-short-lag`. `#readmitsBothReplicasUnderLoad`, at half the load's speed, is still an expected failure.
