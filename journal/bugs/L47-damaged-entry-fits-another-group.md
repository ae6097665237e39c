# L47: recovery can miss the loss of a group's last entry

Open. **Found by** the fixer of [X27](X27-log-gap-fails-start.md), a model, by reading. It was not seen on real processes.

**Cause.** One checksum covers an entry's group, type, index, term and data. Recovery attributes a damaged record by those unverified fields, and is wrong in two cases:

- Two of the four fields are wrong and fit another group, while the tags and lengths between them are intact.
- One field and other bytes are wrong, and the checksum equals that of one wrong byte. The calculated probability of that match is 0.1% for a record of 16 KiB, and 6% for 1 MiB.

The replica then counts as current without its last entry. An only replica loses that commit, and so can a group whose other holder fails.

**Attempt.** X27's comparison with the neighbouring records covers one wrong field. The rest needs a checksum of those fields, and so a new log format, which was not built. Treating every damaged entry as a gap would close it too, but one wrong byte in a value would then cost every idle group of the loop.

**Test.** `DamagedEntryPrefixTest#reportsALastEntryWhoseGroupAndIndexFitAnotherGroup` is the expected failure.
