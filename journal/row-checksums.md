# Checksums from the entry node to each row

## The problem

A row's first checksum was that of its RocksDB block, computed at a flush, and computed anew by every compaction. Until then the row lay in a request buffer, an intent,
a write buffer and a memtable, and afterward in three caches. A flipped bit in any of them became a valid row. Only the comparison of the replicas found it, hours later
([W37](bugs/W37-wrong-row-before-comparison.md)), and a snapshot could copy it first ([L25](bugs/L25-move-spreads-wrong-row.md)). Eight variants of L25 were patched
with rules about which replicas may vote, and two remained, since digests cannot tell which of two replicas is wrong. That also causes [H22](bugs/H22-demotion-beside-quarantine.md).

[L19](bugs/L19-salvage-misses-log-copy.md) had a related cause: a lost value's row held too little to recognize a copy.

## The rule

Data that waits in memory beyond one task has a checksum. The task that transforms it verifies the input's checksum and computes the output's.
[repair.md](../docs/repair.md#memory-errors) lists the structures. A flip within one task stays undetected, like a wrong computation.

The first plan derived each row's checksum from its step's, through 4 bytes in each effect of the log entry. It was rejected by reasoning:

- Each step type needs its own derivation. Several adds become one delta, and a fold, a restore, a trim's rows and a final record have no step of their own.
- The commit timestamp and the transaction ID are in no step, but decide what a row means.
- It saves little. A CRC-32C pass over a 2 KiB value takes 0.1 µs.

So each checksum covers plain bytes: a step, the commands of an entry, the entry, an intent, a write batch, a row, a snapshot chunk. New step, effect and row types need no code, and the
log has no checksum per row. Trims and their two row types were written at the same time, and needed only their two new cursor movements to pass through the verification.

| After a mismatch in | Choice | Why |
|---|---|---|
| A request | The client resends | Nothing is stored yet. The home answers a commit with `UNKNOWN`, since an intact duplicate may have committed |
| A row | The replica is damaged | The existing repair applies, and a damaged replica sends no digest and no snapshot |
| A cache | The index is cleared | An altered entry may hide another key or free a wrong block, so dropping one entry is not enough |
| Other replicated state | The node stops | A start rebuilds it from verified files. These structures are small, so a repair for each would almost never run |

Index entries and counter totals change in place. Their checksums are sums, which a change adjusts by its difference. Recomputing them would make an altered total valid at the next add.
Cursors verify at each movement, not when the value is taken: a head, a tombstone and a range check are answered from the key alone.

## Old rows

The plan was that an old row gains its checksum when it is overwritten. But an old value is any bytes, so nothing tells it from a new one.

| Option, by reasoning | Verdict |
|---|---|
| A marker in the value | 4 bytes match one of 4 billion random values, which is then damage on all replicas. 8 bytes triple the cost. A flip in the marker disables the check |
| A new row type or key suffix | A replay writes a second row beside the old one, so a delta counts twice. Each deletion needs both keys |
| A timestamp below which rows are old | Folds, restores and late resolutions write below it, and final records have no timestamp in their key |
| Rewrite in place at the first start | Needs its own progress record, and its own handling of damage and full disks |
| Convert during a copy to a new RocksDB instance | Chosen. The repair already has that copy, with crash recovery, little free space and unreadable groups |

So the read path knows one format, and old rows are protected too. The cost is the first start: one loop converted 3 million final records (122 MB) in 4.5 s, in one run.
If the old instance's version row is unreadable, [sampled rows](upgrade-faults.md) decide.

## Salvage

A blob's reference holds 64 bits of the value's SHA-256. Equal bytes are the value, whoever wrote them, so the search offers every value in intents, staged steps and log entries,
and needs no matching of attempts, resolutions and final records. A second CRC would not do, since crafted or self-checksummed values collide.

The hash takes 1.4 µs for 2 KiB, so only the leader computes it, and the entry carries it. The blob file's index repeats it, or the collector would compute it again on each replica.
The step digest, also a SHA-256, could not serve: it includes the condition, which the row lacks. Old blobs get their hash when the collector moves them, which it does every 12 days.
Hashing them at the upgrade would read all data. Until then [the proofs of 0.7.0](bugs/L19-salvage-misses-log-copy.md) apply.

## Cost

| Bytes, by layout | Before | After |
|---|---:|---:|
| A row's trailer; a save has four rows | 0 | 4 |
| A blob reference | 17 | 24 |
| The hash in a log entry, and in a blob index | 0 | 8 and 9 |
| Added per save, on three replicas, before compaction | | 120 |
| A step between nodes | | 4 more |
| An entry of the record index, in memory | 40 | 48 |

120 bytes are 1.0% of the headline's 11.6 KB. Each compaction writes 69 of them again.

In a loop on one core of an AMD EPYC virtual machine, a CRC-32C took 10 ns for 64 bytes and about 100 ns for 2 KiB, and the content hash 1.4 µs. A save has five more CRC passes over its note and
one hash, so about 1.9 µs, and some 80 short checksums, about 0.8 µs. That estimate is 0.9% of the headline's 310 µs. A staged step also costs one more SHA-256, and a snapshot's receiver hashes each blob.

**That estimate was too low.** `tools/storage-benchmark cedarleaf 150` compared `c425ddf1`, with the index fix below, to its parent. The runs were simultaneous pairs on a busy machine, and one save in three computed the hash.

| | Before | After |
|---|---:|---:|
| Loop CPU per save, µs | 34.7; 38.3; 36.0 | 39.9; 43.8; 41.8 |
| All CPU per save, µs | 91.6; 100.0; 92.0 | 95.2; 101.0; 102.3 |
| Bytes written per save and replica | 3,497; 3,438; 3,481 | 3,315; 3,260; 3,468 |

So the store alone costs about 5 µs more on the loop. With about 1 µs estimated for steps, entries and intents, that is 2% of a save, the budget of all safety changes together.
The excess was not profiled. A guess is cache misses in the index, where each lookup now reads whole slots, the previous version and the small value. The written bytes vary more between runs than the 40 that are added, and no run reached a compaction.

`tools/benchmark/headline` at 1,500 saves/s could resolve neither cost, since syncs dominate at that rate. Two runs of 0.7.0 took 2,030 and 2,051 µs and wrote 53 and 157 KB per save.
One run of `4251fd4b`, which also has the new log headers, took 1,934 µs and wrote 44 KB. All three passed verification.

## What went wrong

- One setter of the index entry bypassed the checksum, so every second append to a log cleared the index. The tests that had been run all passed, because a cleared cache gives right answers. The test that flips
  each byte found it, through its unaltered reference index. Every simulation seed now fails on a checksum mismatch in a request or an index.
- The check for sole replicas reads a checkpoint below the layer that removes the trailer, so a start after log damage failed to parse it. Simulation seeds 2 and 24 found that.
- The first test for H22 killed a node while the restarted one was not yet readmitted. The resulting stall had nothing to do with rows.

## Tests and limits

`MemoryErrorTest`, `AlteredIndexTest`, `RowChecksumTest` and `RowConversionTest` alter each structure. `ReplicaComparisonTest` and `MoveHealthTest` alter rows in a cluster; their older tests now write wrong rows with valid checksums.

The comparison, quarantine and copy marks stay. They alone find a missing or revived row, and [guarantees.md](../docs/guarantees.md#missing-and-revived-rows) says how long one can be served.
A running sum of row hashes would need a read for each deletion, and a replay repeats writes. The group number is outside the checksum so that a shard can be split; a flip in it removes the row.
