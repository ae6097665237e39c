# H1032: A consumer without a position cannot start while an unrelated shard is down (open)

**Found by** an independent tester of the fix for [H994](H994-acknowledgment-stalls-a-healthy-part.md), a model, on real processes.

**Symptom.** One of four shards had no majority. A part on another shard could be read from a stored position, but a read without one, or from `start`, got `UNAVAILABLE`. So a consumer that keeps its position only in the cluster cannot restart during the outage. Nothing is lost.

**Cause.** `FeedRead.start` resolves such a position from the feed's records on all shards. The feed's start and the part's acknowledged position are both derived from all of them.

**Not tried.** The part's own shards could supply the acknowledged position, since an older one only repeats changes. But the read first needs the part count, and the feed's start still needs every shard, or a copy of it on each.

**Test.** `FeedTest#readsAPartWithoutAPositionWhileAnUnrelatedShardIsDown` is an expected failure.
