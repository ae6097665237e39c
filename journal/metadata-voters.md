# Five metadata voters

Every commit needs a tick. With three metadata voters, one dead node and one restart stopped every save
of a five-node cluster, not just those of the shards that the two shared.

The group has five voters where five machines are available. One function decides that for the first map and for
the move planner, so an existing cluster grows its group without a migration.

| Question | Decision |
|---|---|
| Five machines in zones of three, one and one | Three voters. Five would put a majority into one zone, whose loss three voters survive. With three zones or more, at most two machines of each count |
| Does a dead machine count? | The first version counted it, so that an outage would not shrink the group. That was wrong: with four live machines the dead voter had no replacement, and its node never lost its last replica. Three `MembershipTest` cases, one `MovePlannerTest` case and simulation seed 84 failed. A node now counts until the rebuild delay ends |
| Four voters on four machines | No. Four tolerate one failure, as three do, and need a larger quorum |

A tick still takes one round trip: `TimestampSender` asks the replicas that completed the last quorum, now three
instead of two, at once. That is one more request and reply for each fetch, which all waiting callers share.
Its CPU cost was not measured.
