# H317: One shard's outage expires a feed whose consumer never stopped

**Found by** an independent tester, a model.

**Symptom.** Two of five nodes were down for 95 s under a feed with a maximum lag of 60 s, and the consumer got `FEED_EXPIRED` before any read could succeed. So it did after a long stop of all nodes, if one started 40 s late. Each showed in 2 of 2 runs.

**Cause.** `FeedExpirer.expireFeeds` grants its grace period of 30 s on each shard by itself, but a read needs all shards of its part.

**Fix.** The grace period counts only while a consumer could advance, which needs every shard, since an acknowledgment goes to all. While a feed is above its maximum lag, a `ShardSurvey` asks for the other shards' feed lists, which they answer only with a majority and the oracle. A survey that is unanswered for 2 s restarts the grace period. A stranded intent needs no rule of its own: its home is such a shard.

Every leader asking every other would be a million calls a round at 1,000 shards. So shard 0 asks all, and decides, and [its expiry reaches the others](../feed-limits.md). They ask only shard 0, and decide by themselves only about a feed that it lacks. The call is one that release 0.8.0 answers, so it needs no cluster version.

**Test.** `FeedShardOutageTest` was the expected failure. It now also stops shard 0, and checks that the feed does expire 30 s after the return.

**Cost.** While any shard is down, a dead consumer's feed keeps its history, and delays erasure, until a disk needs the space.
