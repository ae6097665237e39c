# X24: the staged values of concurrent commits exhausted a participant's heap

**Found by** a developer, a model, from reading, and then on real processes.

**Symptom.** 16 nodes have 512 MiB of heap each. 15 homes each commit 31 MiB that they have staged on one shard. Two nodes exit with `OutOfMemoryError`, and nothing commits.

**Cause.** Such a validation holds only digests, so `RemoteCallLimit` does not count it. Only the home's node charged the values, and `LeaderIntentLimit` checks them after they are loaded and have waited.

**Fix.** For a home on another node, the participant charges the values to its memory budget while it loads them, and while the validation waits. Without room, the commit gets `OVERLOADED` by the path of `LeaderIntentLimit`, and stays open. In the same run, no node exits, and all 15 commit within 47 s of resends.

**Tests.** `ValidationChargeTest`, with the patches `memory-validation-*`.

**Cost.** Concurrent large commits get `OVERLOADED` sooner. A validation that waits for the intent of a dead home keeps its charge until its timeout, as a request does on its entry node.
