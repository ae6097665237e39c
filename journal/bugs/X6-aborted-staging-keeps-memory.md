# X6: an abort did not free the intents of staging requests that had timed out

**Found by** an independent tester of the resource limits, a model.

**How it showed.** After bursts of staging requests that mostly timed out, the client aborted every ID. 128 MiB stayed charged on every node, and all staging was refused until the transactions' lifetimes ended.

**Cause.** An abort notifies only the shards of listed steps, once. A shard asked about any other intent only after its deadline, up to 24 hours later. The same held for a lost notice, and for a request that a change of the home's leader interrupted. Such intents could also hold the tombstone horizon.

**Fix.** The query at the deadline is gone. Every 3 s, `OrphanCollector` asks each home which of the shard's staged transactions have neither an `OPEN` record nor a request in progress, and drops those. A client may stage the same step again while that answer travels, so the shard keeps every transaction that has staged since the round began, and the home confirms its leadership first. Notifying the shards at each ending would not have covered lost messages or a dead leader.

**Tests.** `OrphanedIntentTest#abortFreesIntentsOfRequestThatTimedOut` and `#intentsGoAfterLostNoticeOfAbort` failed before the fix. The other tests of that class each fail without one of the conditions above.

**Cost.** One call every 3 s between each pair of shards that share a staged transaction, with 20 bytes per transaction. The protocol between nodes changed.
