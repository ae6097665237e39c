# X9: the log's replay exhausted the heap at every start

**Found by** an independent tester of replication, a model.

**How it showed.** Each of 60 shards got one transaction of 16 MiB between two flushes. After a clean stop, a node with 1 GiB of heap exited with `OutOfMemoryError` at every start. It took a busy machine: on a quiet one, the store applied the entries as fast as they were read.

**Causes.** Every limit was per group.

1. `Applier` fetched the next entry of every group at once, and `LogReader` kept it while the store had a backlog.
2. A value on a participant is an intent in memory until a later entry resolves it. The groups replayed in turns, so intents that had followed each other all existed at once.

The first attempt fixed only the first cause, which reading had suggested. Its tests passed, and the original case still failed at all three starts. A heap dump at 600 MiB then showed 17 intents of 16 MiB, and one fetched entry.

**Fix of the first.** A loop's fetches wait in a `FetchQueue`, and start in order while the bytes being read and the fetched, unapplied bytes fit in 16 MiB. A larger entry is read alone. The log's index gives the size before the read.

A shared limit lets one group block the others, so fetched entries must always drain:

| Could keep fetched entries for good | Rule |
|---|---|
| A group without a quorum, whose fetch ran past the commit index | A fetch ends at the commit index |
| A store that became damaged, or takes a snapshot | The entries are discarded |
| A deleted replica | Its account is closed |

The log may be compacted or truncated while a fetch waits, so `RaftReplica.confirmFetch` checks its range at the start.

**Fix of the second.** `CatchUpIntentLimit`: while the replicas that are behind hold 32 MiB of intents, only the one with the most fetches, or applies a cached entry above 64 KiB. A follower is behind while its leader reports a higher commit index, so this covers a catch-up too. It stops counting once that leader is silent, and a leader waits only for other leaders.

Flushing at a clean stop was rejected: a kill has the same replay. Keeping only the log position of a large intent would need no ordering, but resolving it would then have to wait for a read.

**Tests.** `EntryMemoryTest#replayHoldsFewEntries` samples the entries in memory before each simulated task, with all sizes divided by 256. It fails with the patches `memory-replay-fetches` and `memory-replay-results`. `FetchTest` covers the rules above. `replayHoldsFewIntents` and `returningNodeHoldsFewIntents` fail with `memory-replay-intents` and `memory-catch-up-intents`.

[Evicting intents](../intent-eviction.md) has since replaced `CatchUpIntentLimit`.

**Cost.** Entries of 16 MiB are replayed one at a time per loop. A follower that awaits the resolution of large intents delays the other followers of its loop. No format changes.
