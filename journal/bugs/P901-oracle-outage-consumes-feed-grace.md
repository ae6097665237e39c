# P901: An outage of the oracle used up a feed's grace period

**Found by** an independent tester, a model, in the fix of [H317](H317-shard-outage-expires-feed.md).

**Symptom.** A consumer was 5 s into its grace period when the oracle's majority paused for 33 s. It got `FEED_EXPIRED` 6 s after that, in 2 of 2 runs.

**Cause.** The check runs only with a new timestamp, so no survey of the shards started during the outage, and none failed.

**Fix.** A gap of 4 s between two checks, or more in a large cluster, restarts the grace period too.

**Test.** `FeedShardOutageTest#consumerHasTimeToCatchUpAfterOutageOfOracle`.
