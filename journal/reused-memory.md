# Reused memory: its bounds, and the allocation of a save

## Bounds

**Problem.** In release 0.2.0, one client exhausted a heap of 1 GiB with 37 to 46 puts of 8 MiB, one at a time, to different
shards. Nothing leaked in the usual sense. Each shard has a dozen flyweights, and each kept the array that it had last wrapped.
Other pools had a bound in objects, whose size a request chose: 1,024 key states per leader, each with a key of up to 4 KiB.

| Option | Verdict |
|---|---|
| Reset every flyweight after use | Not built. SBE's decoders nest, so the list is long, and the next flyweight would be forgotten |
| Allocate flyweights per call | Not built. It relies on escape analysis across deep call chains |
| A subclass of `UnsafeBuffer` for pooled memory | Not built. It would be a third receiver type at every `DirectBuffer` call |
| **Flyweights read through one object whose memory can be detached** | Chosen. `BufferPool` empties the buffer that it takes back, `ScratchBuffer` shrinks in place, and an owner clears its view of foreign bytes |

Log entries, intents and the record index each had their own size classes; now all use `SizeClasses`, and the simulation poisons all.
The pool's bound covers all classes together. A full pool halves its largest list, because refusing the release would let the remains
of one burst keep every other size out for good.

`RetainedMemoryTest` walks the object graph of each loop instead of checking known fields. At once it found the decoders of received
messages, which reading the code had dismissed as harmless.

`RequestLimitsTest` sends each of 60 shards every kind of request at its limits, on 1 GiB. With the changes above it still ran out of heap.
Of 702 MiB in a dump, the write buffer held 227, the garbage collector's lists 130 and the table file builder 35. With those bounded too,
it ends with 203 MiB. It takes three minutes on a busy machine.

**Wrong guess.** Scratch buffers first kept 16 KiB. Notes are log-normal, and a merged read needs twice its size, so the buffers grew
and shrank all the time, for about 1.1 KB per save.

**Open.** 120 partitions of 2,000 keys of 4,000 bytes, put and deleted, now leave 150 to 160 MB of live heap. But each process ended with
14 to 17 GB resident, and had 4.3 GB after a restart. The largest native allocation site is RocksDB's `PartitionedIndexBuilder`;
its pinned top-level index is a suspect that was not confirmed. Index partitions of 64 KiB instead of 4 lowered that to 9 to 11 GB, and 3 GB after a restart, so most of it is still unexplained. In a shorter run, `System.trim_native_heap` freed 1.3 of 3.4 GB.

## Allocation

`tools/benchmark/headline --cores 2 --rate 8000 --users 100000` on a machine that eight builds shared, one run per row. Most runs refused
some saves, so their timings mean nothing. The figures are bytes per save over three nodes, two reads included, from 10 s of
async-profiler's allocation samples. Each row adds to the one above.

| Commit | The sites that it changed, before | After | All loop and port threads |
|---|---:|---:|---:|
| Before | | | 12,300 |
| Hold a commit's steps in a pooled buffer | 2,550 | 0 | 9,300 |
| Merge the results of several shards in pooled buffers | 1,110 | 80 | 8,700 |
| Decode a batch with one decoder, and serialize messages in place | 1,110 | 210 | 7,700 |
| Keep open transactions and buffered steps serialized | | | 8,800 |
| Write checkpoint rows without copies, and look up intents less often | 520 | 10 | |
| Apply staging commands without copying them | 380 | 50 | 8,300 |

The last column varies by about 1,000 between runs, so it does not show what the fourth change costs: it parses a staged step more often.

**The target of 5 KB is missed.** After 105 s of load, the command's own counter gave 10.6 KB per save over 60 s, against 13.8 KB before these
changes. That is one run each, with no failed save in those 60 s, and other commits lie between the two.
A profile of a similar run had 7.7 KB on the loop and port threads, and 7.5 KB on the disk threads. Of the latter, the scrubber made 3.9 KB
by reading each piece of a file into a new array. Work that follows the clock weighs five times less at 40,000 saves/s, which was not run here.

A commit's steps are shared by reference count, because the gateway and the coordinator of one loop end at different times. A path that
omits its release only costs an allocation, so just the common paths release. A second pooled copy for the coordinator would need no count,
but would double the memory of a large commit.

What remains on the loops is about fifty sites of small objects. The largest are `Responder`, `Intent`, `ClientRequest` and the copy of a
staged step for the store, at 250 to 480 bytes each. Pooling the objects was not tried: each has several owners, and an old object that
points to young ones adds cards to every pause.

## Pauses

Young pauses after the first 40 s of the same runs, with a pre-touched heap of 2 GiB and a young generation of 400 MiB. The cells are medians;
times are summed over the two collector threads.

| | Pauses | Copied, MB | Object copy, ms | Card scan, ms | Pause, ms |
|---|---:|---:|---:|---:|---:|
| Before the changes of the last table | 19 | 27 | 20 | 4 | 20 |
| After them | 12 | 36 | 27 | 5 | 29 |
| After them, with `-XX:MaxTenuringThreshold=0` | 8 | 13 | 18 | 9 | 22 |

**Pauses became rarer, but no shorter.** They consist of copying, and the age tables show why: in one pause, 26 of 41 MB had already survived
a collection. G1 keeps a tenuring threshold of 15 while the survivor space has room, so it copies every pooled array 15 times, and pooling adds
such arrays. A threshold of 0 removes that. With it, a run at 5,000 saves/s, which refused no save, copied 3 to 10 MB per pause, and its last 15
pauses took 5 to 26 ms, with a median of 8. Large reference arrays are no cause: a pause scans 2,000 to 6,000 cards.

The per-save state that lives for seconds is that of staged saves. By count of their fields, each had about 45 objects on its replicas: an
OPEN record, a staged intent and the buffered step. Now it has about 8, and the step's bytes are pooled. The runs above are too noisy to show the gain.

## Long tasks

A temporary probe logged each task that used over 2 ms of CPU, in the run at 5,000 saves/s, with all 60 groups on one loop.

| Task | Count in about 80 s, three nodes | Longest, ms |
|---|---:|---:|
| The end of a turn, with a large batch | Over 1,200 | 8 |
| The checkpoints of all groups before a flush | 8 | 6 |
| The first replica comparison, probably loading classes | About 6 | 12 |
| Truncating the log | 3 | 3 |

No table growth or sweep appeared, although a record index of more keys moves up to 78,000 entries when a segment splits. None of these was
changed. The checkpoints take 0.02% of a loop's time, and spreading them would delay the flush that frees the log.

The loops' CPU profile is flat. Its largest item outside the kernel was the intent table's hash probes, at 5%. An intent now takes four on each
replica, not six; the gain was not measured.
