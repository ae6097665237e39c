# Compressing values once

**The Java client compresses, and the entry node verifies off its loops.** [docs/compression.md](../docs/compression.md) has the behavior and the format.
With text, a save writes 7.9 to 8.5 KB in place of 11.1, at the same CPU time on the loops. **The goal of 6.5 KB is missed with all nodes up,** and met with one down.

## The problem

Three copies of a note are 6.1 KB of what a save writes. Real notes are text, and every measurement so far used incompressible ones.
The storage engine's own compression does not reach them, since a large value stays in the log segment to which it was first written.

## A text to measure on

`cedarleaf-text` cuts its notes from a generated corpus. Text from the repository would change with each commit, and a short fixed
text would repeat within a long note. Generating each note from the grammar would cost about 100 µs, and the generator also regenerates every note that it reads.
The first grammar already had the intended ratio. One thread, 20,000 notes, three passes:

| Notes | zstd level | Size | Compress, µs | Decompress, µs |
|---|---:|---:|---:|---:|
| Text | -1 | 70% | 12-13 | 3.2-3.6 |
| Text | 1 | 51% | 13 | 5.0-6.3 |
| Text | 3 | 51% | 17-21 | 5.2-7.0 |
| Random | 1 | 100.5% | 5.1-5.3 | 0.6 |

Level 1 is the only sensible one. Failing to compress a random note is not free, so the prototype first counts the distinct values among 64 sampled bytes.

## The prototype

The branch `zstd` (42f9ad1f1) had both variants. A put's stored value is either plain, or an envelope: an 8-byte magic number, the plain size and a zstd frame. A plain value that begins with the
magic number is always wrapped. The log, the store, snapshots and repair thus need no change, and old data needs no migration.

- **In the client.** A header declares that the call carries stored values. The node's port thread decompresses each once to verify it, since
  a malformed frame would make the key unreadable for others. Reads return the envelope.
- **At the entry node.** The port thread compresses, and the loop decompresses the values of each response. Callers without the header always get this.

In both, the home shard's loop decompresses the value again for the commit's fingerprint. That must cover the plain bytes, or a
resend by another client, or across an upgrade or a new version of zstd, would get `ID_REUSED`.

### Its measurements

Three nodes with 6 shards, 6,000 saves/s, on a machine with a load of 60 to 150 on 32 cores. Total CPU per save varied by a factor of 1.5 between equal runs, with
the batch sizes, so it decides nothing. The CPU rows are therefore the samples inside the codec's methods, from one profile each. All runs passed verification.
Two of the three first runs with random notes had about 3,000 failed saves at the highest machine load, and are left out.

| Per save | Random notes | Text, in the client | Text, at the entry node |
|---|---:|---:|---:|
| Sent between nodes, KB | 6.3 | 3.9-4.3 | 3.8-4.1 |
| Allocated on the nodes, KB | 10.3-10.6 | 9.2-11.0 | 31-32 |
| Port threads: sampling, compressing or verifying, µs | 0.6 | 13 | 46 |
| Loops: decompressing for the fingerprint, µs | 0 | 17 | 14 |
| Loops: decompressing responses, µs | 0 | 0 | 30 |
| Loops: all work, µs | 499 | 558 | 479 |
| The generator's driver thread, which compresses, µs | 31-33 | 46-56 | 22-29 |

Written bytes followed the number of syncs more than the notes' size at this rate, and showed nothing. By arithmetic, the saving is 3.0 KB.
Latency was not measured. The entry node's allocation comes from parsing and rebuilding messages, and could be avoided; its zstd time could not.

**The wrong guess was that the nodes pay nothing if the clients compress.** They decompress twice, and between other work that took 12 to 17 µs each time, not the 5 of the tight loop.
At 40,000 saves/s the loops are 90% busy at 130 µs per save with a node down, so even 5 µs would use over a third of their headroom.

A value written by the Java client was read back unchanged over HTTP and by the 0.7.0 command. Nothing else was tested.

## The design

**The client won the comparison:** 30 µs on the nodes against 90 in the table above, and half the bytes on the client's own link. The entry node's variant was not rebuilt or measured again.
Its one advantage is that it would also compress the writes of HTTP callers. Those stay plain, since the TypeScript client uses JSON and supports Node.js 20, whose `zlib` has no zstd.

| The prototype's defect | Now |
|---|---|
| The home's loop decompressed each value again, for the fingerprint | The port thread hashes the plain bytes while it verifies them, and the commit carries its fingerprint. That holds for plain commits too, so no loop hashes a commit. Only a staged step is still decompressed on loops, for its digest: 1.0% of their samples |
| Limits counted stored bytes, so a few KB could expand beyond any budget | Transactions, results and pages count the plain size in the header. An envelope expands at most 16 times, which bounds every place that still counts stored bytes, and the work that a request can buy with its size |
| A loop searched each result for the magic number byte by byte | It walks the fields. It decompresses up to 16 KiB for an old caller, and hands more to another thread, within the memory budget |
| A header declared stored values, so a node of 0.7.0 would have stored envelopes as values | A field of the request declares them, which such a node refuses. The client sets it only after a node has repeated its header |
| Each kind of message had its own conversion | One walk derived from the descriptors. A standby's change batches were added at the same time, and needed none |

Options that I rejected:

| Option | Why not |
|---|---|
| A codec flag in each row, in place of the magic number | The log, the index, the value cache, blob files, snapshots and repair would all carry it. The magic number costs an escape, and misreads a value from before 0.8.0 that begins with the same 8 bytes, which no release has published |
| A fingerprint over the value's own hash, which the envelope could carry | Stored outcomes and backups have the old fingerprints, and a resend across the upgrade must match them |
| Trusting the client's envelope | One malformed value would make its key, and every scan, feed and backup over it, unreadable |
| Padding a value that compresses more than 16 times | It stays plain. Prose never reaches that ratio |

## Results

One thread on a busy machine, with notes of `cedarleaf`'s sizes cut from this journal, in six passes. They keep 53% of their bytes.

| Per note | µs | Allocated bytes |
|---|---:|---:|
| Compress text | 14 to 22 | 1,190 |
| Decompress it | 5.3 to 7.8 | 3,200 |
| Reject a random note by its sample | 0.13 to 0.29 | |

`headline` at 40,000 saves/s on 3 x 6 cores of an idle machine and its real disk. Each row is **one run,** with all nodes up / one down. The generator's lag voided the first text run, so it gives counts and no latency.

| Notes | Written per save, bytes | Allocated, bytes | CPU, µs | Loop CPU, µs |
|---|---|---|---|---|
| Incompressible, before this change | 11,060 / 8,086 | 9,505 / 8,335 | 337 / 237 | 209 / 137 |
| Text, compressed | 8,538 / 6,090 | 9,782 / 8,427 | 361 / 247 | 209 / 135 |
| The same with direct buffers, and other changes of that hour | 7,867 / 6,411 | 9,375 / 7,934 | 338 / 248 | 205 / 138 |

In two simultaneous runs of the new code on a starved machine, the nodes sent each other 7.6 KB per save with random notes and 5.0 KB with text, and their data took 1,238 and 853 MiB.

## zstd stalled the client's collector

In the void run, the client's threads lagged by 60 to 130 ms in every second. The first version passed arrays to zstd, which makes each call a JNI critical region, and ZGC stops every thread that enters one while it waits for the others to leave theirs.
A loop of two threads on a busy machine showed 2 such stalls a second, of up to 14 ms. With direct buffers it shows none, and a compression allocates 1.2 KB in place of 4.2.
In the next run on the idle machine, the client's lag was 1.6 and 1.1 ms at p99, and the commit p99 45 and 42 ms. Its phase with a node down was void again, now by a lag of 30 ms on the generator's sending threads.
They compress, and took 53 µs per save. **The cause of that lag is not known.**

## Tests

`CompressionTest` runs a real cluster with the Java client, a plain gRPC caller and HTTP. The fault harness pads its values with compressible text, and passed a run of a minute with kills, pauses and wipes.
By a script outside the suite, the 0.7.0 command read and exported compressed values, and the new client wrote to and read from a 0.7.0 node.
The simulation bypasses the port, so its values stay plain. `ErasureTest` had padded its markers with Base64, which now compresses and would have hidden them from its search; it uses random bytes.

## An independent test

A model that had not written this code read every path of a value, and then ran a test outside the suite, once. It found [H160](bugs/H160-reverse-scan-counts-compressed-bytes.md), and no lost or wrong value.

It wrote 27 values through the Java client, the 0.7.0 client, plain gRPC and HTTP: text on both sides of each size threshold, ratios around 16, prefixes of an envelope, a nested envelope, and the magic number before a negative size or random bytes.
Half of the commits were staged first, by a random one of the three gRPC callers.

| Path | Result |
|---|---|
| Reads and scans by those three callers; reverse scans, `changed_since` and watches by the two that have them; reads over HTTP | Equal bytes. No page above 3 MiB, after the fix |
| A feed's snapshot and changes, and a backup by the 0.7.0 command | Equal bytes |
| The same reads after a wipe of each node in turn, on a promoted standby, after a restore of a continuous backup, and after `export` and `import` | Equal bytes |
| 162 commits resent by each of the three callers, to the primary, the standby and the restored cluster | The first commit timestamp each time |
| A transaction of exactly 32 MiB of compressed or escaped values, and one byte more | Committed and read back whole, and `LIMIT_EXCEEDED`, for each caller |

Only read, and not run: conflicts, which carry no value; the repair of a damaged value and the export of a discarded replica; and compressed values with a TTL.
