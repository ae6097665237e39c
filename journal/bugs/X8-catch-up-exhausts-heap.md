# X8: a catch-up exhausted the heap of a leader, or of the follower

**Found by** an independent tester of replication, a model.

**How it showed.** Each of 60 shards got 16 MiB while one of three nodes was down. When it returned, a healthy node with 1 GiB of heap exited with `OutOfMemoryError`. Once, a returning follower with 512 MiB exited on a backlog of small values.

**Cause.** As in [X9](X9-replay-exhausts-heap.md), every limit was per group. A leader read one entry for every group at once, and `CatchUpPacer` then held each for up to 1 s. A follower cached up to 18 MiB for each group while its store was behind, and any amount that was not durable yet.

**Fix.** `EntryMemory` bounds the sums of one loop:

| Holder | Before, per group | Now, per loop |
|---|---|---|
| Reads for the store | 1 MiB or one entry | 16 MiB or one entry |
| Reads for followers | 4 MiB or one entry, per follower | 16 MiB or one entry. The pacer's delay precedes the read |
| Entries read ahead of a follower's window | 4 MiB per follower | With the next row |
| Durable cached entries | 18 MiB, and all uncommitted ones | 32 MiB; at most twice that until the next tick |
| A follower's entries that are not durable | 4 MiB and one entry | 64 MiB of log backlog and one entry, and messages of up to 4 KiB, of which a group has 256 in flight |
| Intents of replicas that are behind | No limit | 32 MiB; see X9 |
| A leader's unapplied entries | 16 MiB and one entry | Unchanged. Their requests count toward the memory budget, or the limit of [X10](X10-many-nodes-exhaust-one.md) |
| Frames in a socket's queue | 64 MiB per peer | Unchanged |

Charging a fetch until the follower acknowledges it was rejected, since a dead peer would then hold the limit. A fetch for a peer is charged only while it is read. What the window cannot take at once is evictable, like the cache.

A follower refuses entries by dropping the message. The next heartbeat is then rejected, and the leader resends, as after any loss.

**Tests.** `EntryMemoryTest`, with the patches `memory-catch-up-fetches`, `memory-log-backlog` and `memory-entry-eviction`. It also kills a peer during its catch-up, and blocks a group during a replay. The random simulation reaches these limits, since they are multiples of its small Raft limits.

**Cost.** Above the limits, entries are read twice or sent twice, and a dropped message waits for a heartbeat. No format changes.
