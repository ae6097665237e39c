# Compressing values once

**Not adopted.** The branch `zstd` (42f9ad1f1) has a working prototype of both variants. It saves a third of the traffic between nodes on text,
but adds work to the event loops, which limit the save's latency. If it is taken up, it belongs in the clients, and only once fingerprints are computed off the loops.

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

A put's stored value is either plain, or an envelope: an 8-byte magic number, the plain size and a zstd frame. A plain value that begins with the
magic number is always wrapped. The log, the store, snapshots and repair thus need no change, and old data needs no migration.

- **In the client.** A header declares that the call carries stored values. The node's port thread decompresses each once to verify it, since
  a malformed frame would make the key unreadable for others. Reads return the envelope.
- **At the entry node.** The port thread compresses, and the loop decompresses the values of each response. Callers without the header always get this.

In both, the home shard's loop decompresses the value again for the commit's fingerprint. That must cover the plain bytes, or a
resend by another client, or across an upgrade or a new version of zstd, would get `ID_REUSED`.

## Measurements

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

## What the prototype lacks

- The entry node should hash a value while it verifies it, and pass the digest on. That leaves one decompression, off the loops.
- The limits of a result, a staged transaction and the pages of scans, feeds and backups count stored bytes. A few KB of envelopes can therefore expand beyond the
  message limit, on a loop and outside the memory budget. The client also validates its request after compression.
- For callers without the header, the loop searches each read result for the magic number byte by byte, which cost 13 µs per save with random notes. It should walk the fields.
- The simulation bypasses both conversions. The erasure tests search files for plain bytes, and would pass without checking anything.
- The TypeScript client uses JSON and supports Node.js 20, whose `zlib` has no zstd. It would always get the entry node's variant.
