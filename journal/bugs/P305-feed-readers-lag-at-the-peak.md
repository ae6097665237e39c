# P305: With the defaults, feeds and the continuous backup lagged at the peak

**Found by** an independent tester, a model.

**How it showed.** With 0.8.0 on 15 machines at 40,000 saves/s, the default continuous backup copied 13,000 saves/s, and a feed of one part 2,400.

**Cause.** A reader was bound by latency. It had one page in flight for each part, and each page began with a replicated command on every shard.

**Fix.** Readers have [several intervals of commit time in flight](../feed-prefetch.md), which need no resolving round, and which different nodes merge. One Java consumer of one part now keeps up with that load. Its lag at p99 was 1.2 s, against a goal of 1 s, and a catch-up from the store [remains slow](P700-catch-up-from-the-store.md).

The continuous backup [reads all shards at once, and writes several files at once](../backup-at-the-peak.md). It and a standby keep up with that load.

**Cost.** A busy reader holds up to 128 MiB of pages. Reads and pages have five new fields, which nodes offer from cluster version 2 on.

**Tests.** `FeedPrefetchTest`, `tests/feed-prefetch.test.ts`, and the tests of intervals in `FeedTest`. For the backup, `ContinuousBackupTest#readsAllShardsOfAPrimeCountAtOnceAndThenOnlyIntervals`, `ChangeCollectorTest` and `ArchivePipelineTest`.
