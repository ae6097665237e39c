# Delete versions and abort times

## The version of an erased deletion

Once a tombstone is collected, its version got `CONFLICT`, although nobody had written ([W35](bugs/W35-delete-version-conflicts.md), which lists the rejected options).
The condition can no longer be checked, but a stale edit of a deleted note must keep its conflict. The only information left is the version itself, so it carries one bit:
a transaction that deletes gets an odd commit timestamp. An odd version of a key without a row, at or below the tombstone horizon, gets `SNAPSHOT_EXPIRED`.

| How the home learns of a deletion | Result |
|---|---|
| From the commit's steps | A staged step is only a digest there. Counting each as a deletion would take the conflict from every staged note |
| From the `OPEN` record | Changes a stored and public message, and misses steps that were staged before the upgrade |
| From the effects, with a flag in the participant's reply | Chosen. It needs no stored byte, and a new leader derives it from the intent |

**Cost.** No bytes. Commits that follow each other without a new tick use up the 4,096 offsets twice as fast. Rounding can reach or pass a multiple of 4,096, so the overflow test runs before and after it.

## The time of an abort

The purge knew only the creation time in the ID ([W57](bugs/W57-late-abort-outcome-purged.md)). An abort's record, and its copy in a backup, now has a timestamp: 9 bytes more. Commit records are unchanged.

Reading the code found a second path. After an hour, the erasure of an abort's details deleted the whole record if its ID was below the horizon, so as not to recreate a purged one.
That command now carries the purge's limit, and keeps later aborts.

Earlier aborts have no time. Rewriting each would cost a write per record, so a shard replicates one default time, which the first purge that meets such a record sets. A restore resets it.

## On real processes

An independent tester, a model, wrote 288 keys in 12 histories of puts, adds, appends, trims and deletes, half of them staged. It tried all 936 versions and tokens as conditions: at once, after over a minute and a node's crash, and after a restore.
No stale one passed, no current one got `CONFLICT`, and every stale version of a write without a delete kept its conflict. With a retention of 60 s and two crashes, 72 transactions were resent every 3 s, 48 of them finished 75 s after their staging. Each kept its outcome for over 60 s, then got `EXPIRED`, and none applied twice.
