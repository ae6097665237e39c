# Repairing corruption without amplifying it

## The problem

One flipped blob byte on each of three nodes, each in another shard, made 147 to 255 of 600 committed
notes read as absent, in five of five runs of an independent check. Every note still had two intact
copies. A bad block made a node halt and discard its loop's whole directory. Its rebuild made the peers
export every shard, read their own bad blocks, and do the same. Three empty replicas then elected a
leader. A bad log byte likewise discarded the loop's whole log, and the quarantined copy filled a disk
that was 84% full.

Three mistakes combined: the unit of loss was a loop, a replica forgot that it had lost data, and data
was erased before its replacement was known to exist.

## The store

| Option | Result |
|---|---|
| Copy the clean groups into a new store | Needs the store's size in free space. Rejected for blob files, which hold most bytes |
| Fetch only the damaged row from a peer | Cheapest for a blob, but a damaged SST block does not say which keys it held, so a second mechanism would be needed. Not built |
| Erase the group in place and install a snapshot | Chosen. Raft already had this state, for an interrupted install |

Erasing in place is not enough for an SST file. A range deletion only hides the bad block; a compaction
still reads it, and RocksDB then refuses all writes. `deleteFilesInRanges` skips level 0, and a level 0
file spans all groups, so erasing "the groups of the file" is the old amplification again. Turning
`paranoid_checks` off for good would leave a compaction that can never finish. Patching the block depends
on the file format. So RocksDB alone is copied to a new instance, and the blob files stay.

My first plan closed and reopened RocksDB under the running loop. Every open iterator would then have to
fail and be retried, and exports and garbage collection keep state between steps. Keeping the old instance
open for its remaining readers avoids that, but its files cannot be freed during the copy. Hence the two
modes: a copy while serving if it fits, and otherwise an exit and a copy that frees files as it goes.
One marker file per uncopied group serves as the copy's progress, as the reason to refuse reads, and as
the reason to keep the old files.

I expected a missing level 0 file to cost only the groups in its key range. In the test it cost all
three groups, because an ordered iterator opens every level 0 file.

The receiver of a snapshot erases its rows first, so a leader with a latent bad block turned one damaged
replica into two, or erased a healthy follower. Installing beside the old rows needs a second key space
and the room for it. Instead the leader reads its copy once before the receiver erases anything. That
doubles the leader's reads for such a snapshot, and yields its size, with which the receiver decides
whether to rewrite its blob files first.

One run each, with one of three real nodes on a tmpfs that was 85% full:

| Data | Damage | Result |
|---|---|---|
| 500 MB of blobs in 3 shards, on 663 MiB | Blobs of every shard | Repaired without an exit; peak use 91.1% |
| The same | `MANIFEST` | Repaired without an exit; peak use 93.7% |
| 1.5 million values of 240 bytes, all in SST files, on 552 MiB | Four blocks of one file | **Failed**: the node exited as designed, and its copy then ran out of space |

The 83 MiB that were free are about one SST file. On the store alone, with 5.7 GiB of SST files in 60
groups, the copy took 33 to 36 s and lost only the damaged group. It needed 1.1 GiB more space when the
store had been idle for 20 s, and 2.8 GiB after 8 s. I attribute that to level 0 files, which cannot be
freed early, and to the new instance's compactions, but did not measure the shares.

### Making the copy fit

Four things took space: the copy was uncompressed until it compacted, it compacted, a group's old files were freed only
after the whole group, and level 0 is freed last. The first three grow with the data, so a large disk would not have helped.

| Option | Result |
|---|---|
| Drop the damaged file from the manifest | Depends on the file format, and a level 0 file holds deletions of every group. Not built |
| Punch holes into the copied part of level 0 files | Needs each key's offset, which the Java API lacks. Not built |
| Stop copying when the disk is full, and fetch the rest from peers | Three full nodes with one bad block each would lose every group's service. Not built |
| Ingest one compressed file at a time, and delete the old files below its last key | Chosen. Nothing compacts. After a crash the copy resumes at the new instance's last key |
| Limit files and flushes to 1/512 of the disk | Chosen, for level 0. It changes nothing from 32 GiB up |

With 115 MB of SST files in three groups, sized for a disk of 128 MiB, the copy and the rewrite of the damaged group
peaked 1.1 MB above the start (`GenerationCopierTest`, one run). A real node with 210 MiB of SST files in three shards,
on a tmpfs of 417 MiB that was 85% full, repaired a damaged footer at its start. Its peak use was 89% (one run).

## The log

A frame holds records of many groups, so the question is whose record was hit.

| Option | Result |
|---|---|
| Cut the log at the damage | Every group of the loop is lost; one byte on each node stops the cluster |
| Infer the owner from a hole in its later entries | Fails for a group's last entry: then every idle group is a suspect. Kept only for unreadable regions |
| Periodic summaries of each group's last position | Costs writes, and does not cover the last second |
| Correct any single byte from the CRC | A 1 MB record has 255 million such errors among 2^32 checksums, so 6% of larger damage would be "corrected" wrongly |
| Correct only the first 48 bytes | Chosen: 12,240 candidates, or 3 in a million. If none fits, the damage is further on, and the group, index and term are read as they are and checked against the log. A corrected entry only names its owner; its data is never used |

A flipped byte in the last frame used to pass as a torn write, which on two nodes silently drops an
acknowledged commit. Treating every torn frame as a loss would stop a cluster after a power cut. The
checksum's syndrome separates the two: a torn frame passes as a one-byte error at most once in 1,024, and
that mistake marks a replica as lost, or stops an only replica. My first version overlooked that a frame may
extend into its last sector by one byte, so that a torn write really is a one-byte error; such sectors
now count as torn.

The log did not know the term of its last released entry, so a replica that lost its store, or crashed
during an install, also dropped its log and voted as empty. Release records now carry that term.

## Unreadable sectors

A sector that returned `EIO` stopped the node at every start, while the same sector zeroed was repaired. Errors were also
recognized by their English text, so a German locale broke the repair of a missing file.

| Option | Result |
|---|---|
| Compare the message with `strerror(EIO)` | Still text, and misses the other codes with which file systems report bad data. Not built |
| Force the C locale in the launcher | Leaves other launchers broken. Not built |
| Classify by the failed call | Chosen. Neither the JDK nor RocksJava exposes errno, but a failed read of an open file is damage whatever its code |

RocksDB reports a compaction's failed read and a flush's failed write with one status code, and only the first may be
survived. So the node reads the file that the error names, and repairs only if that read fails too.

Reading a bad log block as zeros is not enough: in the last frame it would pass as a torn write, and drop an acknowledged
entry without a mark. It is a gap instead.

## A value that is damaged everywhere

Accepting the loss only removed the replica's mark. The next read, scrub or snapshot found the value and set it again, so
the shard never served for long, and nothing named the key.

| Option | Result |
|---|---|
| Delete the row | An older version, or "absent", would be a wrong answer, and the replicas' digests would differ. Not built |
| A list of accepted keys beside the store | Snapshots and moves would need a second channel for it. Not built |
| Keep the row, as a reference to file 0 with the old length and checksum | Chosen. The digest is unchanged, snapshots carry it, and the checksum verifies a peer's copy |

My first version let an intact replica refuse a snapshot that had lost values. An existing test showed what that misses: with
another key damaged on each replica, the first one to be trusted would erase the others, and with them the intact copies of its
own lost value. So a replica now fetches its lost values from each peer, and does so before it sends that peer a snapshot.
With each of 40 values damaged on two of three replicas, all 40 return (`RepairTest`).

I also expected one trusted replica to suffice. It is elected only if it has the newest log, so the runbook trusts all.

The step still needs an operator. Fetching single values without first marking the replica as damaged would remove it, and
would spare a snapshot for one bad blob. That is not built.
