# H98: a damaged first entry of a term cost every idle group of the loop

Fixed. **Found by** an independent tester of the log, a model. The fix of [X27](X27-log-gap-fails-start.md) caused it.

**Symptom.** On each of two nodes, one checkpointed entry had two wrong bytes, in different shards. Five of eight shards then had no trustworthy replica. Release 0.6.0 served all of them from the same files.

**Cause.** `UnverifiedEntries` treated an entry as a gap unless it had the term of its predecessor.

**First fix.** An entry with the next index and a higher term is now pending, until its successor or a release of its index confirms it. Without that confirmation, it may have replaced earlier entries, so its group is incomplete.

**Left by it.** An unconfirmed entry costs its group even below the checkpoint. A damaged entry that replaces earlier entries is still a gap, because a wrong index looks the same.

**Fix.** A [record header](../log-record-headers.md) verifies the index and term, so an entry needs no confirmation.

**Test.** `DamagedRecordTest#losesNoOtherGroupToDamagedDataOfAReplacingEntry` was the expected failure.
