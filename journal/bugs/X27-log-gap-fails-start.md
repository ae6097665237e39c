# X27: recovery trusted the group, index and term of a damaged entry

**Found by** the simulation: seed 5943 at `d1bddf9e`, the only failure among the first 65,000.

**Symptom.** Every start threw "index=4 does not follow lastIndex=2 in group=2". Unit tests showed a worse form: if the damaged entry was
its group's last, the log dropped it and reported no loss.

**Cause.** Two bit flips had hit the record of entry 3, and one changed its group from 2 to 3. The checksum corrects one wrong byte.
With more, recovery used the group, type, index and term as it read them.

**Fix.** No format changes, so a log that 0.6.0 refuses now opens, and its replica is lost unless the checkpoint covers the entry.

- Recovery trusts those fields only if one wrong byte explains the checksum.
- `UnverifiedEntries` compares any other damaged entry with the records around it. An entry that does not continue its group is a gap. Unless a later
  record confirms the entry, each group whose entry it could be is incomplete.
- A damaged entry whose term contradicts the checkpoint counts as a loss.
- After any damaged entry, an entry that does not follow discards the earlier ones, as after a gap.

**Rejected.** Treating every such record as a gap is simpler. But two wrong bytes in one value would then cost every idle group of the loop, even below the checkpoint.

**Test.** `DamagedRecordTest`. [Record headers](../log-record-headers.md) have since replaced this fix.
Seed 5943 passes at `48eb7512` with the fix.

**Cost.** Several wrong bytes in a group's last entry also cost an idle group of the loop that could have had an entry of that index and term.
If the entry is its group's only one in the log, they cost that group even below the checkpoint.

Two rarer forms stay open as [L47](L47-damaged-entry-fits-another-group.md).
