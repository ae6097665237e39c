# Scrubbing and replica comparison

## Problem

Damage was found only by a read, and only leaders read. Three flipped blob bytes on three nodes stayed
unnoticed until a rebuild read them all at once. Nothing compared replicas, so a second process under
one node ID left replicas with different notes, and `status` found no problem.

## Comparison

| Option | Why not |
|---|---|
| A log entry starts a hash of the whole group, as in CockroachDB's `replica_consistency.go` | A shard is far larger than a range. Its snapshot would hold two write buffers of up to 64 MiB, and all retired files, for hours. Replay would also run the entry over a store that already holds later writes |
| Hash all versions, and compare only at equal compaction revisions, as in etcd's `corrupt.go` | Each replica collects garbage at its own pace, so under load they are never equal |
| A running hash, updated at apply | It costs every save, and covers the writes, not what the store holds |
| Hash the state at the replicated horizon, and all later rows | It also covers versions that die within a minute, but ties the digest to both horizons |
| **Hash each key's newest state, in slices, requested by a message** | Chosen |

These were compared by reasoning; only the last was built. The request names the leader's last index. A
follower cannot have applied more when it is sent, so it normally arrives in time, and otherwise the round is repeated. A
slice ends after a fixed amount of replicated rows, so correct replicas agree on its end without a negotiation. A blob
counts by the length and CRC-32C in its row, so a comparison reads no blob.

Three cases needed care:

- The store holds writes above the applied index after a crash, and after a snapshot from a leader that
  was replaying. A replica therefore answers only above the entry that admitted it, and in the request's term.
- An ordered load opens its snapshot after the whole batch, which includes later entries of the same
  turn. The digest ends the batch.
- A slice can end inside a log or counter that is overwritten before the next slice. Its remaining rows
  are then garbage that only some replicas have deleted.

**A wrong guess.** The first version repaired a replica as soon as one slice differed twice. In the
first run of its test, node 2 differed in the first slice, and the leader in the last. Node 2 was rebuilt from the
leader, the two then outvoted node 1, and the only correct replica was erased; the history checker read the wrong note.
A repair now waits for the end of the pass, and needs a majority that agreed on every slice. Until then, a
replica that differs is [quarantined](quarantine.md).

Not covered: older versions and tombstones, a bug that all replicas share, and rows that go wrong on the leader
between their slice and the snapshot.

## Files

| File | Rejected | Chosen |
|---|---|---|
| Blob | Reading through the rows: one random read per blob, or 8,192 a second for 16 MiB/s of 2 KiB notes | Sequential reads, with 4 bytes of checksum per blob in the file's index. A row is looked up only after a mismatch, or in a version 3 file |
| SST | `verifyChecksum`, which has no rate limit in the Java API. An iterator misses filters | RocksDB's whole-file CRC-32C, recomputed in steps |
| `MANIFEST` | Leaving it: the next start would then lose all groups of the loop | Parsing its records. The running instance can still be copied whole |
| `node.meta` | A rewrite from memory alone, which does not help a stopped node | Two copies |

No position is stored. A pass takes the files in random order, so restarts starve none of them.

## Cost

One store with 200,000 notes of 2 KiB and 200,000 outcomes, three passes, on a busy shared machine. A
compaction overlapped the first.

| Per pass | Steps | Bytes read | Read calls | Growth of the block cache | CPU, ms |
|---|---|---|---|---|---|
| Files | 813 to 823 | 431 to 438 MB | 831 to 1,933 | 0 | 721, 273, 157 |
| Digests | 75 | 13 to 30 MB | 4,588 to 7,264 | 0.3 MB in the first pass, then 0 | 585, 320, 349 |

At 16 MiB/s the files take 26 s, so their check uses 0.6 to 2.8% of a core. A slice costs six messages among
three replicas, and no log entry. Each applied entry costs one null check. The effect on the latency of saves was not measured,
nor was the checksum that RocksDB now computes for each file that it writes.

## Byte flips

`ByteFlipTest` runs three nodes in one JVM per seed. It decides which replicas a flip may cost from the
file formats, and not from the nodes' reports: one group for a blob or a log record, the groups that
RocksDB's `SstFileReader` cannot iterate for an SST block, the whole loop for a manifest, a filter or a log header, and none
for a blob index or `node.meta`. Each shard with at most one such replica must answer while the oracle has two intact ones. If that
holds for all groups, the test finally stops the nodes, and reads every replica from its files.

A template directory was not worth having: founding a cluster took 1.4 s of a seed's 13.5 s.

All 204 seeds passed in their first run. Of those, 133 had to heal completely: 68 with one damaged node, 45
with two and 20 with three. 156 seeds took 224 s with 12 at a time, and 15.5 CPU minutes. As a control, the scrubber's
report of a damaged blob was removed; 2 of 16 seeds then failed when they read the stopped replicas.

In 1,500 simulation seeds, the replicas compared 292,714 slices with no mismatch, and 6,501 rounds timed out.
