# Faults during the upgrade to row checksums and record headers

An independent tester, a model, damaged real processes of 0.7.0 and 0.8.0. Each trial copied a killed cluster with 36 partitions of 600 to 12,000 items, with overwrites, deletes,
blobs and an unflushed tail, and compared every scan with the acknowledged writes. No trial returned a wrong or missing value.

| Fault | Only replica | One of three replicas |
|---|---|---|
| Eight SIGKILLs in a row, from the start of the conversion | Resumes; all rows | All rows |
| 0 to 20 MiB free of 450, and then more | Exits with "No space left on device"; resumes; all rows | Not run |
| 70 MiB free of 450 | Converts | Not run |
| A wrong byte in an old table file, or a missing one | Refuses the groups in it | Repaired |
| An altered blob, or a row with a valid block checksum | Refuses that group | Repaired |
| One wrong byte in a record header | Corrected | Not run |
| Several wrong header bytes, a wrong payload or sector, a truncated or zeroed tail, no `log.end` | Refuses to start | Repaired |
| Half a frame after the end | Ignored | Ignored |

A wrong byte in a small file of level 0 cost all three groups of a loop. That looked like a regression, since 0.7.0 served two of them, but its scrubber gave up the same three within seconds.

## L60: a harmless log error made an only replica unusable for both releases

0.7.0 starts with one wrong byte in a flushed entry, and serves everything. 0.8.0 treats the frame as a gap, which may have held a vote, and refused the log. It had converted the store by then, which 0.7.0 cannot open.

| Option | Verdict |
|---|---|
| Correct the byte by the frame's and the record's checksums | Both are CRC-32C, so they are not independent. This is the guess that [record headers](log-record-headers.md) removed |
| Check each loop's log before its store is converted | Another loop may be converted already |
| Check all old logs with an only replica before any format changes | Chosen. It reads those logs once more, at the first start only |

After that refusal, 0.7.0 retired the segment in 25 s, and the upgrade then had all rows.

## L61: a damaged version row cost every group of its loop

Found by reading. The version row shares a block with the last group's metadata. If it was unreadable, all rows were copied without trailers, so they counted as damaged, and the copy deleted the old files.
A repair of 0.7.0 that crashed before its first flush left old rows without any version row, with the same result for one group.

The rows now decide. An old row has a valid trailer with a probability of 2^-31, and new rows count as old only if all samples, up to two per table, are altered.
A decision for each row would give an altered row a valid trailer. A marker file could be lost in a copy of the directory. `FaultyConversionTest` has these cases.
