# H62: the intents of a dead home made healthy shards refuse large commits

**Found by** an independent tester of the fixes, a model, on real processes. A fix of [X10](X10-many-nodes-exhaust-one.md) caused it; no release has it.

**Symptom.** A home loses its majority while large commits are validated. Unrelated large commits on the participant's loop get `OVERLOADED` until it returns.

**Cause.** `LeaderIntentLimit` had one sum for all homes, and only its home can resolve an intent.

**First fix.** Up to 64 MiB of the intents of other homes that were older than 2 s did not count. Several dead homes with more than that still reduced the quota.

**Fix.** A replica can [evict](../intent-eviction.md) an applied intent, so only its keys stay charged to its leader. The exemption is gone.

**Tests.** `StalledHomesTest`, an expected failure before, and `LeaderIntentLimitTest`.

**Limit.** A leader needs the keys of undecided transactions in memory. About 40 MiB of keys, or a twenty-fourth of a larger heap, still make its node refuse large intents.
