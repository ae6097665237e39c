# P1092: An import during an outage let values expire late

**Found by** an independent tester of the data commands, a model, on real processes. **Fixed.**

**Symptom.** The cluster restarted during an import of values with `expires_at`. The values of the waiting batches expired late by the length of the outage, although the manual promised at most a second.

**Cause.** A put carries a time to live, which starts at its commit. The import computed it once, and resent the same request until the cluster answered. It cannot change the steps under an ID whose outcome is unknown.

**Fix.** After a commit that took over 3 s, `ImportBatch` writes its expiring values again with the remaining time, on the condition that they are unchanged. It does that at most twice for a batch, so an import into a slow cluster ends.
So the manual's "up to a second" was too strong, and now includes the commit's duration. An exact date needs a put with an absolute time, which would be a new feature.

**Test.** `ImportExportTest#shortensTheTimeToLiveOfUnchangedValuesAfterADelayedCommit`. The first form of this fix caused [L1097](L1097-rewrite-undoes-a-change.md).
