# H306: One stranded range intent stops every expiry on a healthy shard

**Found by** an independent tester, a model.

**Symptom.** A dead home shard left a `check_range` or `delete_range` over one value that was due. A value of another partition was still readable 30 s after its expiry, in 3 of 3 runs. A stranded `check` of the key did no harm.

**Cause.** `ValueExpirer.hasStalledIntent` ignores range claims, so every batch includes the blocked key and times out.

Two more causes had the same effect. The blocked keys were filtered after the batch was loaded, so a batch of them hid all later keys. And an intent that was under 1 s old when the batch started held it for its whole timeout.

**Fix.** The filter covers range checks and range deletions. The cursor moves past blocked keys, as it does past those that a jump of the timestamps keeps. A batch that [stalls](../stalled-requests.md) is left to its timeout, and the next one starts.

**Tests.** `DeadShardIsolationTest#strandedRangeCheckDelaysNoExpiryInAnotherPartition` was the expected failure. `#blockedValuesDelayNoExpiryBehindThem` and `#batchThatMeetsANewIntentDelaysNoExpiry` are new.

**Cost.** Each pass pauses for 100 ms for each 1,000 blocked values that are due, so above 10,000 of them other values expire over a second later.
