# H96: staged commits that wait for a dead shard exhaust a healthy shard's credits

**Found by** an independent tester of the core, a model, in release 0.6.0.

**Symptom.** Small commits each had a `check` on a healthy shard and a step staged on a dead one. Once 16,384 of them waited on one entry loop, its writes to the nearly idle healthy shard got `OVERLOADED`: 8,000, 7,788 and 8,000 of 8,000 in three runs.

**Cause,** by reading. A digest names no shard, so `ClientRequest.creditedShards` omits the dead one. The commits hold the healthy shard's credits up to `CreditQueue.maxCredits`.

A scripted scenario showed a second cause, with inline steps. A request acquires its credits only after its last queue, and does not check the earlier ones again. While the dead shard had a free credit, 224 commits passed its queue and waited for the home's credits. All of them then started, and held the healthy shard's maximum of 256 together with 32 earlier ones. This was not tried on real processes.

**Fix.** The home knows the shards. Once one has not answered for 2 s, a loop keeps 128 calls waiting for it, and refuses further commits whose steps there are all staged.
For the second cause, a request that has waited returns to an earlier queue if that has no credit and its shard does not answer.

| Rejected | Why |
|---|---|
| Releasing the credits of commits that wait long | It removes the bound on started requests that overload control relies on |
| A queue of credits for all commits with digests | The stalled ones would block every staged save of that loop |
| Refusing inline commits at the home too | They wait at their entry without cost, and should outlast an outage within their timeout |

**Tests.** In `StalledCommitTest`, `admitsAHealthyCommitWhileManySmallStagedCommitsWait`, an expected failure before, and `admitsAHealthyCommitAfterManyHavePassedTheQueueOfTheSilentShard`.
