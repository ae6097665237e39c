# H96: staged commits that wait for a dead shard exhaust a healthy shard's credits

**Found by** an independent tester of the core, a model, in release 0.6.0.

**Symptom.** Small commits each had a `check` on a healthy shard and a step staged on a dead one. Once 16,384 of them waited on one entry loop, its writes to the nearly idle healthy shard got `OVERLOADED`: 8,000, 7,788 and 8,000 of 8,000 in three runs.

**Cause,** by reading. A digest names no shard, so `ClientRequest.creditedShards` omits the dead one. The commits hold the healthy shard's credits up to `CreditQueue.maxCredits`.

**Fix.** None was attempted; the bug is open.

**Test.** None.
