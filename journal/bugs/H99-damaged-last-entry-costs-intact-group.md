# H99: a damaged last entry can cost an intact group of the loop

Fixed. **Found by** an independent tester of the log, a model. The fix of [X27](X27-log-gap-fails-start.md) caused it.

**Symptom.** Two wrong bytes in the value of a shard's last entry made another shard of the loop lost, which was one index behind. With one wrong byte in that shard on a second node, it refused service. Release 0.6.0 served it from the same files.

**Cause.** No checksum verifies the group of such a record, so `UnverifiedEntries.markCandidateGroups` marks each group whose next entry it could be. Since the fix of [L47](L47-damaged-entry-fits-another-group.md), one wrong byte can suffice in a record above 16 KiB. A second tester showed that with one wrong bit in an entry of 600 KB, in 2 of 2 runs.

**Why it stayed open.** In log format 4, recovery cannot distinguish the record from an entry of the other group with a wrong group field. Trusting that field lost commits (X27), which is worse than a refusal. A fix needs a separate checksum of the group, type, index and term, and so a new format.

**Fix.** [Record headers](../log-record-headers.md).

**Test.** `DamagedRecordTest#losesNoOtherGroupToDamagedDataOfALastEntry` was the expected failure.
`ByteFlipTest` could meet this bug by chance. With flips biased toward last entries, the tester saw 1 of 72 seeds time out, and estimated 1% of ordinary runs.
