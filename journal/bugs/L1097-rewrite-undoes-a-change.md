# L1097: An import's rewrite undid an application's change

**Found by** an independent tester of the fix for [P1092](P1092-import-expires-late-after-an-outage.md), a model, on real processes. That fix caused it, and no release has it. **Fixed.**

**Symptom.** After a slow commit of an import, an application deleted or replaced one of its values. The deleted value returned, and with `--if-different overwrite` the replacement was lost. The other values of that batch kept their late expiry.

**Cause.** The rewrite's conflict led to the usual comparison, which takes a line as not yet written. The author had seen that case, and had wrongly judged it equal to a change just before the import. But the application had already read the imported value.

**Fix.** After a conflict, a rewrite goes on only for the keys that still have the import's version. The others count as written.

**Test.** `ImportExportTest#shortensTheTimeToLiveOfUnchangedValuesAfterADelayedCommit`, with each action.
