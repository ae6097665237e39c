# Log record headers

## Problem

One checksum covered a record's identity and its body. After a mismatch, recovery inferred the group: by running the CRC backward, and by
comparing the unverified fields with neighbouring records. Each refinement traded a silent loss ([L47](bugs/L47-damaged-entry-fits-another-group.md)) against
needless losses of intact groups ([H98](bugs/H98-damaged-first-entry-of-a-term.md), [H99](bugs/H99-damaged-last-entry-costs-intact-group.md)).

## Options

| Option | Result |
|---|---|
| Every damaged record is a gap | Safe, but one wrong byte in a value costs every idle group of the loop. Used only for older segments |
| A fixed header with its own checksum | Chosen. It deletes `UnverifiedEntries` and the CRC inversion |
| A header type for each kind of state record | Saves a few bytes on rare records, but each new field would change the format. They stay Protocol Buffers, and a damaged one is a gap of its own group |

The header checksum includes the segment's salt and the record's position. So old content of a recycled file fails by itself, and the frame's payload checksum, a second
pass over every byte, is gone. The scrubber verifies records instead.

## Correcting one header byte

Recovery tries all 8,415 changes of one byte, and accepts one only if the record checksum matches too. Such an entry is used, since two checksums confirm it.
The record checksum does not cover the group, nor whether the entry is a copy. A rough count gave a chance of tens of percent that CRC-32C permits
two wrong bytes there to look like one other. `DamagedRecordTest#neverCorrectsTwoWrongBytesToAnotherGroupOrType` enumerates all cases, and finds none for this layout.

## Logs without an end file

The CRC inversion also told a torn last frame from one wrong byte, in logs of release 0.4.0 or earlier. Without it, "always torn" loses a commit silently, and
"always damage" stops an only replica after a power cut. Such a frame now counts as torn only if it has a sector of zeros. That detects several wrong bytes, which passed before.
It misses a wrong byte in a frame that has such a sector anyway, and reports a torn write to a recycled file as damage.

## Written bytes

Calculated from the layouts, for a group and a term below 128, an index of three varint bytes, and 128 bytes to 16 KB of data.

| Bytes beyond the data | Format 4 | Format 5 |
|---|---|---|
| Entry with data | 22 | 33 |
| Release | 16 | 39 |
| Frame header | 24 | 24 |

An entry holds all commands of one shard and turn. At 4 KB, the 11 bytes are 0.3%.

One test noticed. The fixture of `BlobCollectorTest` wrote a release after each value of about 216 bytes. With the larger records, the collector copied 484,242 bytes, against a limit of 427,306.
A node releases once per checkpoint, so that test now releases every 16 entries, with the same limits.

Three simulation tests depended on the old sizes too. In `UnreadableValueTest` and `SoleReplicaDamageTest`, the collector now moved a value of 5,000 bytes out of its segment before
the injected read errors, so the value has 10,000. In `NodeLoopTest`, a random flip now hit a value in a segment that is also a blob file, so the test lets that repair finish first.

## A mistake

The first version left the scrubber comparing the removed payload checksum, so it reported every segment as damaged. `FileScrubberTest` showed that.
