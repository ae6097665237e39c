# Large intents are evicted to the store

**Problem.** An intent stayed in memory from its entry to its resolution. A leader can refuse one, but a follower cannot, so a follower held the sum of all its
leaders' limits ([X10](bugs/X10-many-nodes-exhaust-one.md)). In `FollowerIntentTest`, three leaders put 72 MiB on each node. A start also loaded every stored intent at once.

**Decision.** `IntentMemory` counts the intents above 4 KiB of all replicas of a loop. The replica whose entry takes the sum above 32 MiB writes a checkpoint, which
already stored its intents, and replaces them with stubs. No format changes.

| Rule | Why |
|---|---|
| Any checkpoint evicts above 16 MiB | The intents of a dead home would otherwise keep the sum at its limit, and every short-lived intent would be written and read again |
| A start loads only stubs, which the reading thread makes row by row | The stored intents may exceed the heap |
| An entry waits until the intents that it commits are loaded, and one load runs at a time | Applying stays synchronous. The load waits only for the disk, so no group waits for another's quorum |
| A leader counts a large intent toward the size of the entry that resolves it | A resolution has about 50 bytes, so one entry could otherwise name any amount of data |
| A new leader loads all keys, without values, before it serves | Its claims need them |
| A stub keeps up to 1 KiB of keys | The report of unresolved transactions names some |

| Rejected | Why |
|---|---|
| Keeping all keys in the stub, so that a new leader needs no load | 8,000 keys of 4 KiB are a legal transaction, so the sum would still have no bound |
| Reading the intent from the log again | The log is truncated after a flush, and a home can be down for longer |
| Writing the row outside a checkpoint | State rows must match the applied index, for replay and for comparisons between replicas |
| Evicting at every checkpoint | By reasoning: each shard with large values would wait for a load once a second |
| Evicting only on followers | Leaders inherit intents, and the dead homes of [H62](bugs/H62-stalled-intents-fill-quota.md) fill a leader's memory |
| Sharing the queue of log fetches | Fetched entries that wait for an intent would hold the memory that its load needs |

**Deleted.** `CatchUpIntentLimit` made replaying groups take turns, which needed Raft to track whether a follower was behind a live leader. Eviction bounds the same bytes
without an order. Intents up to 4 KiB are no longer limited during a replay; each group holds at most what its leader once held.

**Check.** With the threshold lowered to 8 bytes and the limit to about 160, so that nearly every intent is evicted, 150 simulation seeds passed with 31,244 forced checkpoints.

**Cost.** An evicted intent is written to the store twice, and its commit delays its shard's later entries by one read.
