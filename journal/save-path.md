# The cost of a save, outside storage

**Problem.** The roofline for a 1 KiB save on loopback is 185 µs of CPU over all replicas. The
[baseline](baseline.md) took 390 to 496 µs on an 8-core virtual machine. Storage has
[its own entry](storage-speed.md). Current figures are in [docs/performance.md](../docs/performance.md).

## The first profile

`uniform`, 1,024 clients, 3 nodes with one loop each on 7 cores, G1 with huge pages, 302 µs a save.

| Thread | Share | Largest parts |
|---|---|---|
| Event loop | 45% | Applying entries 15%, transaction messages 9%, parsing 5.5%, encoding entries 3.4%, sending frames 3.2% |
| Store and log threads | 33% | Memtable insertion 20% |
| RocksDB flush | 8.5% | Half of it allocating page cache |
| gRPC | 5.5% | |
| JIT compiler and collector | 7.4% | The compiler still took 18% after 30 s of a slower run |

No Java method had more than 3.5%, and the top ones were `HashMap.getNode` and `putVal`. A save
allocated about 66 KB over the three nodes, a quarter of it in byte arrays. The same code cost twice
as much per save at 8,000 saves/s as at saturation, with the same profile. The explanation that fits
is cache and TLB misses, which these virtual machines make expensive; it was not confirmed with
hardware counters. Touching a page that the host had not yet backed took 14 to 17 µs.

## What was tried

Each row changes one thing. Unless it says otherwise, a figure is one run of about 15 s after a
warm-up, and machines of one type differ by up to 30%, so only figures within a row compare.

| Change | Before | After | Kept |
|---|---|---|---|
| Idle keys in one flat table instead of a `LinkedHashMap` of objects (`6aef11a`); `uniform`, closed loop, one pair on each of three machines | 420, 416, 417 µs | 392, 349, 392 µs | Yes. It also holds eight times as many keys |
| A busy client waits 0.5 ms to batch its writes (`d3d9432`); 8,000 saves/s | Generator 0.92 cores, server 637 µs | 0.70 cores, 625 µs | Yes, from 16 outstanding calls on |
| A busy loop spaces its turns by 1 ms (`ce8a5f5`, reverted by `5badcd9`); 8,000 saves/s | 4,625 turns/s, 615 µs, p50 11.8 ms | 1,110 turns/s, 587 µs, p50 15.2 ms | No |
| The same, `cedarleaf` at 10,000/s on 12 cores of one machine | 983 µs, p50 6.7 ms, p99 20.4 ms | 828 µs, p50 13.0 ms, p99 20.3 ms, but also with compact headers and a fixed heap | No |
| The same on nine 4-core machines | 1,336 µs, p50 26.9 ms, p99 75 ms | 1,231 µs, p50 26.4 ms, p99 66 ms | No |
| Equal reads of one turn share a call (`1fcb452`); `cedarleaf` at 40,000/s on nine machines | | About 25,000 of the viral counter's reads a second joined another's call | Yes. Its CPU gain was not measured alone |
| G1 with huge pages instead of ZGC; closed loop, 8-core machine | 424 µs | 302 µs | No |
| The same on 12 cores of a 32-core machine | 282 µs, 37,486/s | 296 µs, 34,428/s | No |
| Generational Shenandoah instead of G1 | 349 µs | 440 µs | No |
| The parallel collector with a 48 MB young generation instead of G1 | 392 µs | 407 µs | No |
| One loop instead of two, 12 cores, G1 | 296 µs, 34,428/s (turns not spaced) | 205 µs, 30,144/s (spaced) | An option; see [loop-count.md](loop-count.md) |

**Wrong guess: turns are the fixed cost.** Four times fewer turns, syncs and frames saved 5 to 15% of
the CPU below saturation, and nothing at saturation, where turns are long anyway. Every hop of a commit
waits for a turn, so the median doubled on loopback. Spare CPU below saturation is worth less than that.

**The collector.** G1 won clearly once and lost once, and its pauses count against a p99 of 25 ms on
each of the three leaders that a save needs. ZGC stayed the default until [small machines](collector.md) decided.

## On real machines

The machines' network is a tunnel that runs on their own cores. At 40,000 saves/s it took 1.1 to 1.5
of each machine's 8 cores, and its round trip rose from 2 to 3 ms to a median of 3 to 7 ms, with a
90th percentile of 4 to 15 ms. A commit needs four round trips, so there the network alone exceeds the
latency target. Each node sent 8,000 to 15,000 frames a second.

| Machines | Result |
|---|---|
| Nine of 4 cores, one loop, before the shared reads | 10,000 saves/s at p50 26 ms and p99 66 ms; at most about 20,000/s. The loops were 67 to 81% busy, and a turn took up to 3 ms |
| The same with two loops | 10,000/s at p50 32 ms; 15,600/s instead of 10,900/s with 1,000 clients |
| Nine of 8 cores, three loops | 40,000/s; see the performance page |

A later profile of `viral` at saturation was as flat: the loop had 54% of the samples, applying entries
16%, parsing 6%, and no method more than 2.2%. New encodings were estimated at an eighth of the total
and not built. The work went into [packets](packets.md) instead, which cost more on real machines.

## What is left

- **Encodings.** Followers parse every command into protocol buffers and look up each intent in two
  hash tables, only to turn it into rows. An entry that carried the finished rows would remove most
  of a follower's loop time.
- **Resolution** costs a call, a reply and a command per participant, and a further command per save.
  With 3,600 pairs of shards, batches by pair hold one transaction; they would have to be by node.
- **Hot shards.** One loop validates, resolves and reads a hot counter. Beyond that loop's capacity,
  the counter would have to be split over shards.
- **Warm-up.** A new JVM needs 20 to 30 s of load to reach its speed. JDK 25's ahead-of-time cache
  [did not shorten that](other-paths.md).
