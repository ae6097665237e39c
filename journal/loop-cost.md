# The cost of a save on the event loops

## Problem

With one of three nodes down at 40,000 saves/s, the six remaining loops were 80% busy, at 121 µs per save, and the commit p99 missed its goal.
The nodes allocated 8.7 KB per save. The goals were a quarter less CPU and 5 KB. **Both are missed:** the gains below add up to about 7% of the loops' CPU
and a seventh of their allocation. The largest find was no CPU at all: the heap was not fixed.

## The heap shrank, and grew again within pauses

`node start` sets the initial heap to the maximum and touches it. The collector's log of a headline run showed that G1 shrank it from 6,144 to 56 MiB at its first
marking cycle, seconds after the start: an initial size is no minimum. Every later expansion then touched its new pages within a pause.

| Young pauses of one node, with a heap of | Count | Duration, ms |
|---|---:|---|
| 3,120 MiB | 6 | 6 to 29 |
| 3,248 to 3,640 MiB, each expanding it | 4 | **582, 713, 688, 318** |
| 3,640 to 4,108 MiB, afterward | 17 | 7 to 56 |

Some later expansions were quick, so the long ones probably got pages that the host had not backed; that was not isolated. `-XX:MaxHeapFreeRatio=100` keeps the size, as the
log of a run at 8,000 saves/s confirmed. Unlike `-Xms`, it needs no knowledge of the heap's size. The cost is that the whole heap stays resident, as the manual already said.

## Method

The machine was shared with eight builds, and has no hardware counters. A throwaway driver ran the production `NodeLoop`s of three nodes, three loops each and one node down, on one thread
in simulated time: 60 shards, a turn per loop and millisecond, 40,000 saves/s and two reads each as in `cedarleaf`, 100,000 users, and the real log and RocksDB on a RAM disk and on other threads.
It counted that thread's CPU time and allocation within the loops, over 120,000 saves after 200,000. It has no sockets, and twice the entries per save of a saturated cluster.
Its profile has the shape of a real loop's.

Identical runs took 121 to 203 µs per save as the machine's load changed. Runs at the same time on different cores differed by up to 12%, and shares of a profile by 4%.
**Only processes that shared one core were comparable,** mostly to 2%. The gains below were measured so. They are not confirmed on the benchmark machine.

## Changes

| Change | CPU per save | Bytes per save | Verdict |
|---|---|---:|---|
| One-byte tags in `IdTable`, so that a search for an absent ID reads a twentieth of the memory | +0.8%, +4.0%, +0.2% | 0 | Reverted: "Search ID tables by one-byte tags" |
| Flyweights and buffers for applying, validating and reading per loop, not per shard | -2.6%, -2.1%, -2.2% | 0 | Kept. It also retains less memory |
| Key states are evicted in the turn that releases them, pooled per loop and chained in their own table; a commit holds its home keys | -2.3%, -1.5%, -2.6% | 0 | Kept |
| Keys are encoded between arrays; staged steps are serialized into the write batch; scattered home steps, the response writer and `UnresolvedCommits` reuse memory | -1.1%, one run | -620 | Kept for the allocation |
| An OPEN record is checkpointed without parsing its steps | -1.6%, one run | -100 | Kept for the allocation |
| A staged step's value bypasses the serialized copy for its view | Not measured | Its site had 240 in a real run | Kept |
| A counting Bloom filter in front of both tables of staged transactions | -1.6%, one run | 0 | Not kept: within the noise, for another mechanism |
| Raft caches its last term and membership, and skips needless quorum queries | -0.6%, one run | 0 | Not kept |
| SBE encoders as local variables, left to escape analysis | +1.4%, one run | +400 | Not kept |
| Each turn first reads the 7,000 long-lived objects of its loop, so that the misses overlap | +32%, one run | 0 | Not kept |
| The other 27 flyweights of a shard and its replica shared too, as static fields in a prototype | -2.4%, -1.2% | 0 | Not kept: nine more classes would need a parameter for them |
| No bounds checks in Agrona | -0.5%, one run | 0 | Not kept. A first run on its own core had shown -12% |

The parallel collector, whose write barrier is cheaper, huge pages for `malloc`, and less inlining gave -2%, +3% and +8% on separate cores, which is within that noise.

## Why the gains are small

**Wrong guess: that the profile's top lines were work.** `IdTable.findSlot` and `CheckpointTable.removeWrittenRow` had 6%, yet neither the tags nor the filter gained a third of that.
The likely reason is that a sample marks where the processor waits, also for earlier loads and stores. Outside the store's index and value cache, which take a quarter, no line has more than 2%.

The cost follows the number of shards that a turn visits. One run each, at the same time on separate cores:

| Driver | µs per save |
|---|---:|
| 60 shards, 40 saves per millisecond | 154 |
| 60 shards, 120 saves per millisecond, as with turns three times as long | 121 |
| 6 shards, 40 saves per millisecond | 94 |

So up to two fifths of the time go to a shard's fixed work in each turn: an entry through Raft and the log for one or two commands, and some hundred small objects that have left the cache.
A quarter less CPU needs fewer such visits, or a flat layout of a replica's state. Neither was built.

## What survives a young collection

During the first seconds of load, the driver's pauses copied 76 to 139 MB, and the live samples were mostly the write buffers' first chunks and index arrays, which grow once and are reused.
Their chunks of 4 MiB are not copied, but each allocation of one can start a marking cycle with a young pause of its own. A pause 2 s after another copied 11 MB. Each scanned 4,000 to 20,000 cards.
The pause goal of 5 ms is still missed.

## What still allocates

The loops allocate about 4.6 KB per save in the driver, from 5.3. Above 3 KB of it is the objects that track a request, with no site above 300 bytes: seven `Responder`s, three each of `Intent` and
`ClientRequest`, and the calls. They have several owners, so they were not pooled ([reused-memory.md](reused-memory.md)).

## A second pass, for 0.8.0

The goal was 70 µs per save, from about 90 on saturated loops. **It is missed.** Beside [decoding each record once](record-decoding.md) and [fewer entries](group-cost.md), this pass gained about 6% in the driver.
The method is that of [group-cost.md](group-cost.md#method). Each figure is one comparison on a shared core, and none is confirmed alone on an idle machine.

| Change | CPU per save | Verdict |
|---|---|---|
| The end of a turn visits only the leaders that have work; fewer temporary objects | -1.5%, and 150 bytes less | Kept. The visits grew with the shard count |
| The record index verifies a block or a previous version where it uses one, not in each lookup | -2.3%, -2.8% | Kept, with the same protection |
| One SHA-256 and one entry checksum per loop; the newest term and membership without a list; no search of the call fence for a newer call | -0.4%, -1.9% | Kept with the next row |
| A counting filter before each table of staged transactions, which is what `IdTable.findSlot` mostly searched | -2.1%, 0.0% | Kept: the two rows together gave -2.5% and -1.9% |

These prototypes give upper bounds:

| Prototype | CPU per save | Why it was not built |
|---|---|---|
| No SHA-256 at all: no fingerprint, and a weak hash of keys | -5.2% | About half is the fingerprint, the only part that another thread could compute. That thread would have to decode and encode each commit again, for more CPU than the loop saves. A weak hash lets a client construct a wrong answer |
| No verification of entries, steps, proposals and the index | -5.8% | They prevent wrong answers. The index's row above took about two fifths of this |
| The parallel collector, for its cheaper write barrier | -4.2% | Its full collections stop the node |
| Netty's older pooled allocator, without accessibility checks | -1.2%, and 300 bytes more | Within the noise |
| No concurrent refinement in G1 | +0.6% | |

Two more ideas ended at a profile of real nodes, on a saturated machine. **Responses** took 2.2% of a loop, mostly the copy of a read's value, which must happen there because the value is valid only during the call.
**Socket writes** took 2.6% and all system calls 7%; a loop already writes once per peer, and wakes each stream once, in a turn. Those shares grow as turns shorten, but [spacing turns](group-cost.md#the-cost) delays every hop.

The profile is as flat as before: no method has more than 4%, and the top ones are the first touch of cold memory.

### Allocation

One find was a defect. A loop listed the directory of marks that it shares with its siblings, never saw their `new` marks end, and so formatted the name of every possible mark in each tick of a cluster's first process.

With a node down, the driver's loops allocate 4.3 KB per save without staged saves, and 5.7 KB with `cedarleaf`'s 5%: a staged save allocates about 30 KB, in Protocol Buffers and copies of its note.
The rest is the objects that track a request, with no site above 350 bytes. **The goal of 5 KB is missed.** It needs staging in the flat encoding that commits use, and pooled requests.

## A third pass: the fingerprint, and what is left

**The goals of 70 µs and 5 KB are still missed:** with a node down, the loops take about 135 µs, and the nodes allocate 8.4 KB per save.

The port thread now computes each commit's fingerprint, [as compression needs](value-compression.md#the-design). The objection above, that it would have to encode the commit again, was wrong: the digest can be computed from the request's own fields.
SHA-256 fell from 3.7% of the loops' samples to 1.4%, in two profiles with different notes. On an idle machine the loops took 137 µs before and 135 after, in one run each, which is within the noise.

These are async-profiler's samples of real nodes with one down, at 9,400 saves/s of `cedarleaf-text` on a starved machine, where the loops took 113 µs. That build ran without uncommon traps.

| Part of a loop | Share |
|---|---:|
| Applying entries, of which 15 on leaders with their callbacks | 27% |
| Calls: validations, commits, reads and staging | 17% |
| Replies to calls, and the work that they resume | 12% |
| Ticks, which are per second, with 1.4 for checkpoints | 7.5% |
| Decoding and admitting requests | 6% |
| Raft's rounds, flushes and messages | 7% |
| Polling, reading and writing sockets | 5% |

No method has over 3.1%. Nothing else was built, since each candidate is below what three runs can show:

| Candidate | Upper bound | Note |
|---|---:|---|
| Response encoding on another thread | 2.1% | Mostly the copy of a value that is valid only during the call |
| Waking the log thread less often | 1.1% | It is already once per turn, like each socket write and each stream's wake-up |
| Prefetching the index and the ID tables | 5% | They are first touches of cold memory, as in the first pass |
| Followers apply after the turn's frames have left | No CPU; by calculation 7% of a hop | An apply can need another flush of its replica |
| Spreading the checkpoints that precede a flush | No CPU | They take 2 to 3 ms at once at 8,000 saves/s, twice a minute on each loop. At the peak that is about 10 ms, which matters above p99 |
| Pooling the objects that track a request | About 45% of the allocation | Over twenty classes with several owners, and none above 4% |

A fourth loop on six cores, which the model of [group-cost.md](group-cost.md#the-cost) favors, was worse in a run on the idle machine: a p99 of 165 and 189 ms.
The other threads are as flat. The port's are 40% system calls, and no method of the disk threads has over 8%.
