# L47: recovery can miss the loss of a group's last entry

Fixed. **Found by** the fixer of [X27](X27-log-gap-fails-start.md), a model, by reading. An independent tester of the log, a model, then showed it on a real node.

**Symptom.** Two bits were flipped in a last entry of 8 MB, one in its group and one in its value. In 7 of 10 runs, the only node started without the committed value. Release 0.6.0 did so in 2 of 2.

**Cause.** One checksum covers an entry's group, type, index, term and data. Recovery attributes a damaged record by those unverified fields, and is wrong in two cases:

- Two of the four fields are wrong and fit another group, while the tags and lengths between them are intact.
- One field and other bytes are wrong, and the checksum equals that of one wrong byte. That check had no size limit, so the calculated probability of a match was 38% at 8 MB.

The replica then counts as current without its last entry. An only replica loses that commit, and so can a group whose other holder fails.

**First fix.** The check got the bound that frames have: above 16 KiB only one wrong bit counts, and above 512 KiB nothing does. The second case keeps a calculated probability of at most 0.1% for random damage. The first stayed open.

**Cost.** One wrong byte in a record beyond that bound costs as much as several: see [H98](H98-damaged-first-entry-of-a-term.md) and [H99](H99-damaged-last-entry-costs-intact-group.md).

**Attempt.** X27's comparison with the neighbouring records covers one wrong field. The rest needs a checksum of those fields, and so a new log format. Treating every damaged entry as a gap would close it too, but one wrong byte in a value would then cost every idle group of the loop.

**Fix.** [Record headers](../log-record-headers.md) with their own checksum replaced both inferences.

**Test.** `DamagedRecordTest#reportsALastEntryWhoseGroupAndIndexFitAnotherGroup` was the expected failure.
