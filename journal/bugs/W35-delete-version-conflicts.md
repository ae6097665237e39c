# W35: a delete's commit timestamp was refused as the key's version

**Found by** an independent tester of the transaction core, a model.

**How it showed.** A put that expected the `commit_timestamp` of the key's delete got `CONFLICT`, although nobody else had written.

**Cause.** `KeySteps.findConflict` failed every version condition on an absent key, without comparing the tombstone's version.

**Fix.** The condition holds if the tombstone has that version.

One variant stayed open: once the tombstone is collected, 60 s or more after the delete, that version conflicts again. Two histories then leave the same state, with no row of the key: (1) a put at 5 and a delete at 7; (2) a put at 7 and a delete at 9. A put that expects 7 must commit in the first and conflict in the second. Only keeping every deleted key forever would separate them, which the promise of erasure forbids. The conflict is the safe answer.

A second reader, a model, tried to refute this, and could not:

| Attempt | Why it fails |
|---|---|
| Keep only a hash of each deleted key and its version | Any state that separates the two histories answers whether a given name was deleted at a given time. With names like `note/7`, that recovers the erased names. It also grows without a bound |
| Mark a delete in its commit timestamp | One transaction puts one key and deletes another at one timestamp |
| Look the timestamp up in the outcomes | They hold no keys |
| Accept any version below the tombstone horizon on an absent key | In history 2, a stale edit recreates a deleted record |
| Answer `SNAPSHOT_EXPIRED` | History 1 still does not commit, and history 2 loses its promised `CONFLICT` |
| Keep tombstones for weeks | It only moves the limit, and scans must pass them all |

**Second fix.** History 1 still cannot commit, but `CONFLICT` was a false reason for it. It now gets `SNAPSHOT_EXPIRED`, by the [parity of the timestamp](../delete-versions-and-abort-times.md), and history 2 keeps its conflict.

**Tests.** `DeleteVersionTest#holdsUntilNextWrite` and `#expiresAfterTombstoneIsCollected`.
