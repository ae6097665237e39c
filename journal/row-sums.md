# A running sum of row hashes

**Problem.** A row that a memory error has removed or revived becomes permanent if its replica is the source of a snapshot while the correct replicas are down ([L25](bugs/L25-move-spreads-wrong-row.md)).
A snapshot reads all rows, so its source could find that damage itself, if it knew what their hashes should add up to.

**Decision.** Built in `81b2b428`, and reverted in `425a1455`. It fixes both tests of L25, and raised no false alarm in 1,000 seeds. But it adds a store read on each replica for each replaced version,
and about 55 µs of CPU time to a save. Without that read, healthy replicas report damage. The condition for keeping it was that an ordinary save gets no further store read. Time did not run out.

## The design

Each replica sums the 64-bit hashes of its row keys, in all three tables; values have their own checksums. The store's writer thread appends the new sum to each batch, so a crash leaves a sum that matches the rows.
A mismatch marks the replica as damaged. The export checks the sum before its last chunk. So does the verification that precedes the erasure of a receiver's rows, since the export's check would come after that erasure.

A write changes the sum only if it changes the set of keys, so the writer must know whether its row existed.

| Case | Handling |
|---|---|
| A put of a version, an outcome or a change row | Its key has a time. A set of the last 4,096 to 8,192 hashes of each table is exact above a known time, so no read is needed |
| An older put, as in the replay after a crash; a state row | One read |
| A deletion, unless its row is in that set | One read |
| A range deletion by a client | Nothing special: it ends as tombstones, whose collection deletes single rows |
| The deletion of a group | The sum restarts at 0, and an install builds its own |
| Compaction, blob collection | They change no key |
| The verification, which reads a new RocksDB snapshot in each step | The writer reports the changes in between, and those behind the cursor correct the result |
| A rollback to 0.8.0 | No sum is stored before file version 2 |
| A store of an earlier release | A background pass computes the first sum, and so accepts any earlier damage |

## Results

| Check | Result |
|---|---|
| `MoveHealthTest`, with the right value demanded in both tests of L25; `RepairTest`, `ReplicaComparisonTest`, `SoleReplicaDamageTest`; the new `RowSumTest` | All pass, except the expected failure of W37 |
| Seeds 1 to 1,000, with `-DrowSums.audit=true`, which reads every row whose existence was inferred | No failure. 10,086 checks, no mismatch and no wrong inference |

The cost is from the `SaveBenchmark` of that commit, with the profile `uniform` for 140 replayed seconds, and `-DfileVersion=1` (off) or `2` (on).
Three runs of each alternated on three cores of a shared Intel Xeon at 2.8 GHz, at load averages of 57 to 104.

| | Off | On |
|---|---|---|
| Added reads, per save and replica | 0 | 0.78; 0.82; 0.73 |
| Added rows written, per save and replica | 0 | 0.05, with 2.4 to 2.5 bytes |
| CPU time of the store's threads, in µs per save on three replicas | 37; 40; 44 | 93; 99; 96 |
| CPU time of the whole benchmark, likewise | 107; 122; 124 | 170; 182; 178 |
| The slowest load, in ms | 40; 90; 55 | 564; 553; 780 |

At 40,000 saves/s, that is about 90,000 reads a second and two cores. Over 99% of the reads are for the collector's deletions of data rows. They come a minute after the save, but on the writer thread, behind which every load waits;
that is the likely cause of the slow loads. The benchmark purges no outcomes, so a retention period would add one read per save and replica. The headline was not timed.

## Without the reads

`-DrowSums.trustDeletes=true` assumes that each deleted row exists. Seeds 1 and 4 then failed, and that run was stopped. In seed 1, 21 deletions named absent metadata rows, two checks reported a mismatch, and the cluster never recovered.

Reads for only those rare rows would not be enough. The collector deletes a replaced version by the key that the leader has named. A leader with a revived row names one that its healthy followers lack, so the very fault of L25 would make
their sums wrong (`RowSumTest#acceptsCollectionOfAnAbsentPreviousVersion` in that commit, which fails with that property). Each would then mark itself damaged when it tried to repair the leader.

## Other options

These were rejected by reasoning, and not built.

| Option | Verdict |
|---|---|
| Use the comparison's digests | A digest means something only beside a peer's at the same log index, and in L25 no correct peer answers. A stored one is outdated by the next write |
| A replicated sum over each key's newest state | It also subtracts the version that the leader names. And a trim, or a deletion of a log or a counter, removes rows that no follower knows without a read |
| Read in the collector's own threads | It should end the slow loads, but keeps the reads |
| Ask the record index whether the replaced version exists | It would spare the read only for keys that the replica has used since its start, and has not evicted |

The last two could make the design affordable. Three things would also need work. The sum has no checksum while it is in memory, so a flipped bit there costs a healthy replica.
A group's only replica with a mismatch refuses all requests, and only a restore ends that. And a write to a hidden row still commits on what the leader saw, which is [W37](bugs/W37-wrong-row-before-comparison.md).
