# H62: the intents of a dead home made healthy shards refuse large commits

**Found by** an independent tester of the fixes, a model, on real processes. A fix of [X10](X10-many-nodes-exhaust-one.md) caused it; no release has it.

**Symptom.** A home loses its majority while large commits are validated. Unrelated large commits on the participant's loop get `OVERLOADED` until it returns.

**Cause.** `LeaderIntentLimit` had one sum for all homes, and only its home can resolve an intent.

**Fix.** Up to 64 MiB of the intents of other homes that are older than 2 s do not count. One home never holds more than 64 MiB, so the whole quota remains beside it.

**Tests.** In `LeaderIntentLimitTest`, `admitsALargeTransactionBesideTheStalledIntentsOfAnotherHome` and `countsTheStalledIntentsOfTheSameHome`, with the patches
`memory-intent-quota-stalled` and `memory-intent-quota-same-home`.

**Cost.** The leaders of a loop hold up to 128 MiB while a home is stalled, and their followers hold copies.

**Limit.** Several dead homes with more than 64 MiB on one loop still reduce its quota by the excess. A new leader counts inherited intents for 2 s.
Any bound on memory leaves this; like the rest of X10, it needs intents whose values stay on disk. `StalledHomesTest` is the expected failure.
