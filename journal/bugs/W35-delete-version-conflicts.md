# W35: a delete's commit timestamp was refused as the key's version

**Found by** an independent tester of the transaction core, a model.

**How it showed.** A put that expected the `commit_timestamp` of the key's delete got `CONFLICT`, although nobody else had written.

**Cause.** `KeySteps.findConflict` failed every version condition on an absent key, without comparing the tombstone's version.

**Fix.** The condition holds if the tombstone has that version.

One variant stays open: once the tombstone is collected, 60 s or more after the delete, that version conflicts again. Two histories then leave the same state, with no row of the key: (1) a put at 5 and a delete at 7; (2) a put at 7 and a delete at 9. A put that expects 7 must commit in the first and conflict in the second. Only keeping every deleted key forever would separate them, which the promise of erasure forbids. The conflict is the safe answer.

**Tests.** `DeleteVersionTest#holdsUntilNextWrite` failed before the fix. `#holdsAfterTombstoneIsCollected` is the expected failure.

**Cost.** None.
