# H317: One shard's outage expires a feed whose consumer never stopped (open)

**Found by** an independent tester, a model.

**Symptom.** Two of five nodes were down for 95 s under a feed with a maximum lag of 60 s, and the consumer got `FEED_EXPIRED` before any read could succeed. So it did after a long stop of all nodes, if one started 40 s late. Each showed in 2 of 2 runs.

**Cause.** `FeedExpirer.expireFeeds` grants its grace period of 30 s on each shard by itself, but a read needs all shards of its part.

**Open.** No fix was tried. **Test.** `FeedShardOutageTest`, an expected failure.
