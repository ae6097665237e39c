# The 9% more CPU, the 15% more allocation, and a saturated loop

## Problem

Two regressions were untraced. With a node down, a build after 0.8.0 had used [9% more CPU per save](time-breakdown-headline.md) than 0.7.0 on the shared disk, and a save [allocated 15% more](cost-of-the-fixes.md) than in 0.8.0.
Also, the one event loop of a four-core machine limits [sixty machines](time-breakdown.md).

## The 9% more CPU

That comparison's base was 0.7.0, not 0.8.0. I repeated it without the disk: `headline --ram-disk --users 200000 --warm-up-seconds 40 --phase-seconds 15 --details`, three alternating runs under one generator on an idle 32-core machine. All verified.

| One node down, µs per save | 0.7.0 (`fbb3d44e`) | `87b29500` |
|---|---|---|
| **All threads** | **235; 232; 238** | **235; 229; 234** |
| Event loops | 142; 138; 142 | 143; 144; 144 |
| Client port | 38; 37; 42 | 40; 38; 40 |
| Disk and store threads | 24; 25; 23 | 24; 24; 25 |
| Log threads | 19; 18; 21 | 16; 12; 14 |
| Optimizing compiler | 6.9; 5.8; 4.2 | 2.8; 2.8; 3.0 |
| Commit p50, ms | 7.4; 7.2; 5.0 | 7.0; 9.4; 8.7 |
| Commit p99, ms | 20; 55; 12 | 15; 20; 18 |

**The 9% do not appear on a RAM disk.** Profiles of 0.7.0, 0.8.0 and `87b29500` at 6,000 saves/s showed no new method above 2% of a loop. The largest additions are the checksums of 0.8.0, with about 5% together.

**This figure mostly measures how long the loops wait.** Six loops at 40,000 saves/s can use at most 150 µs per save, and they use 92 to 96% of that in both versions, since a loop with spare time makes shorter turns.
With all nodes up, the ceiling is 225 µs. `87b29500` took 222, 221 and 221, and 0.7.0 took 137, 208 and 184. Its *lowest* figure is from the run in which it was overloaded and failed 10,493 saves.

So a run that waits longer for its disk shows less CPU per save, and the 20 µs in question equal 13 points of the loops' utilization. **That is the likely cause, but it is not confirmed:** the runs on the shared disk were not repeated, and 0.7.0's utilization in them was not kept.
Only a saturated loop shows what a save costs, so `headline` now has `--concurrency`.

## Saturated loops

`headline --cores 4 --node-option=--loops=1 --node-option=--shards=6 --concurrency 1000 --generator-threads 2 --ram-disk --users 100000 --warm-up-seconds 45 --phase-seconds 15 --no-kill`, at 23,000 to 33,000 saves/s.
The same build took 91 to 116 µs from run to run. So **two variants ran at the same time,** each on half of the idle machine, and swapped halves between the three runs. Only the figures of one row compare. All runs verified.

| Variant | Loop CPU per save, µs, before > after | Allocated KB per save | Compiler's CPU time until the phase, s | Kept |
|---|---|---|---|---|
| The JVM's default inlining | 116 > 111; 97 > 95; 113 > 108 | 11.7 > 11.3; 12.5 > 12.0; 12.8 > 11.6 | 64 > 131 | No: a restarted node [waits for the compiler](drill.md) |
| **Without `-XX:MaxInlineLevel=7`** | **113 > 111; 94.7 > 92.8; 93.3 > 91.6** | 10.4 > 10.1; 11.1 > 10.0; 11.2 > 10.4 | 59 > 61 | Yes |
| Also without `-XX:FreqInlineSize=120` | 102 > 107; 117 > 117; 91 > 94 | 11.9 > 12.6; 11.6 > 12.2; 12.0 > 12.3 | 61 > 90 | No |
| The code changes below | 107 > 104; 108 > 109; 97 > 99 | **12.9 > 10.5; 12.1 > 9.8; 12.4 > 10.4** | 61 > 60 | Yes, for the allocation |
| Huge pages for `malloc` (`glibc.malloc.hugetlb=1`) | 101 > 99; 103 > 105; 91 > 88 | | | No: within the noise |

The three inlining options had been chosen together. The limit on the depth saved 2% of the compiler's time, and cost 2% of the loop's. The restart drill was not repeated without it.

## The allocation

Allocation profiles of 0.8.0 and `87b29500`, by async-profiler, with one node down at 6,000 and 8,000 saves/s. Sites that depend on the compiler vary between runs.

| Cause | Bytes per save | Change |
|---|---:|---|
| The iterator of `ReplicatorSet.getReplicator`, in every quorum query. Less inlining had ended its scalar replacement | 0 to 230 | An indexed loop |
| The same for `ByteBuffer.wrap` in `ValueEnvelope` | 180 | A `VarHandle` |
| The same for the slices of `LogEndFile`, once per sync | 130 | One reused array |
| The same for the list views of `ReadQueue` | 35 | An indexed loop |
| The same for builders of staged steps and checkpoints | About 150 | Left |
| The same for the scrubber's slices of log records | 320 at 6,000 saves/s, so about 50 at the peak | Left |
| The charge for undecoded input iterated over the pipeline after each read, which copies it into a map | 50 to 70 with a batch delay of 2 ms; more with smaller reads | It follows the pipeline's links |
| Not new: each tick shrank a leader's entry buffer to 64 KiB, and a saturated loop grew it again in each turn | **2,000 at saturation** | A buffer of up to 512 KiB stays for up to seven ticks after a large entry (`EntryWriterTest`) |

**Wrong guess: the copies of [X521](bugs/X521-small-chunks-exceed-their-charge.md).** They were 1,200 bytes per save in one profile, which is just the missing amount. But they begin only once a stream has paused, as one had in that overloaded run, and they were absent from the largest sites of all other profiles.
They then last as long as the connection. That is left: it is one copy on the port's thread, and ending it needs a count of each connection's paused calls.

## What stands in the way of a faster loop

The loop gained 2%. Removing 2 KB of allocation per save gained no measurable time, so more pooling is unlikely to. A profile of saturated loops is as flat as [the earlier ones](loop-cost.md):

| Largest parts | Share of the loop | Why it stays |
|---|---:|---|
| Socket calls and polling | 7% | Already once per peer and turn |
| CRC-32C of entries, steps, intents and frames, with their copies | About 4% | Each detects an alteration that would be a wrong answer |
| Waking the log, store and port threads | 3.5% | Already once per turn |
| SHA-256 of keys and of large values | 3% | The value's hash could move to the port's thread, but a forwarded commit would have to carry it |
| First touches of the record index and the ID tables | 4% | Cache misses; tags and prefetching [did not help](loop-cost.md#why-the-gains-are-small) |
| Parsing the commands of staged saves | 2% | It needs a new entry format |
| Growing a frame beyond its first 32 KiB | 1% | Below what three runs can show |

Only the frame's growth was a plain change, and none of these was built.

## The short headline against 0.8.0

`headline --ram-disk --users 200000 --warm-up-seconds 40 --phase-seconds 15`, each commit under its own generator, in three comparisons of three alternating runs. All 18 runs verified.
**CPU per save is no worse than in 0.8.0 (`2b043aa2`). These do not decide the latency, which [a fourth comparison](#on-a-quiet-host) found worse.** The host starved the machine in two comparisons, among them the final one, and favored 0.8.0 in the other.
*Host wait* is the time for which the 32 virtual cores waited for the host during a whole run.

The comparison without a void phase or a failed save:

| | 0.8.0, all up | `143ba1dd`, all up | 0.8.0, one down | `143ba1dd`, one down |
|---|---|---|---|---|
| Commit p50, ms | 6.9; 5.2; 5.6 | 6.0; 8.1; 11.8 | 9.2; 7.8; 9.9 | 6.6; 11.7; 15.4 |
| Commit p99, ms | 42; 18; 13 | 19; 19; 27 | 22; 19; 25 | 19; 36; 43 |
| CPU per save, µs | 397; 363; 363 | 359; 352; 345 | 234; 240; 233 | 233; 231; 227 |
| Allocated per save, KB | 9.2; 9.8; 9.6 | 10.3; 9.8; 9.6 | 7.9; 8.3; 8.0 | 8.7; 8.4; 8.3 |
| Log syncs per save | 0.61; 0.75; 0.72 | 0.68; 0.50; 0.39 | 0.34; 0.39; 0.34 | 0.48; 0.27; 0.23 |
| Host wait, s | 6; 5; 5 | 38; 39; 140 | | |

The latency was better in the first pair, and worse in the other two. All stages grew alike there, and no leader moved. The host is the likely cause, but a regression is not excluded.
The excess allocation fell from 15% to between 4 and 5% of the means. It was 12% in the first pair, since shorter turns allocate more, so **it is not all removed.**

The starved comparisons. Cells are all up / one down, and \* marks a void phase.

| Commit | Host wait, s | Commit p50, ms | Commit p99, ms | CPU per save, µs | Failed saves of the run |
|---|---:|---|---|---|---:|
| 0.8.0 | 1,040 | failed\* / 170\* | failed | 629 / 228 | 468,803 |
| `67e9fbf0` | 993 | 95\* / 297\* | 696 / failed | 283 / 226 | 95,337 |
| 0.8.0 | 1,486 | 2,277\* / 463\* | failed | 332 / 232 | 533,684 |
| `67e9fbf0` | 1,337 | 295\* / 1,458\* | failed | 268 / 230 | 271,243 |
| 0.8.0 | 850 | 61\* / 17 | 328 / 61 | 263 / 224 | 0 |
| `67e9fbf0` | 376 | 9.2 / 4.7 | 31 / 11.5 | 352 / 238 | 0 |
| **The final comparison:** 0.8.0 | 389 | 137\* / 158\* | failed / 5,734 | 453 / 227 | 88,325 |
| `3fd41a92` | 310 | 18 / 897\* | 47 / failed | 345 / 261 | 80,782 |
| 0.8.0 | 12 | 6.1 / 7.6 | 11 / 21 | 363 / 235 | 0 |
| `3fd41a92` | 966 | 1,458\* / 1,950\* | failed | 353 / 257 | 459,174 |
| 0.8.0 | 1,004 | 942\* / 610\* | failed | 435 / 313 | 487,991 |
| `3fd41a92` | 1,130 | 2,277\* / 5,997\* | failed | 341 / 301 | 537,170 |

At a host wait of about 1,000 s, `3fd41a92` failed as many saves as 0.8.0, with a higher p50, where `67e9fbf0` had failed far fewer on another host.
Its first failures were the generator's own limits, and no longer `OVERLOADED`. Whether its changes to admission cause that was not tested.

### On a quiet host

The same command, with three alternating runs. All verified, no phase was void, and no save failed.

| | 0.8.0, all up | `14fdda23`, all up | 0.8.0, one down | `14fdda23`, one down |
|---|---|---|---|---|
| Commit p50, ms | 5.4; 4.7; 4.8 | 5.4; 5.6; 5.6 | 5.4; 6.1; 4.5 | 6.7; 7.2; 6.8 |
| Commit p99, ms | 39; 8.8; 10 | 10; 10; 12 | 11; 17; 9.1 | 13; 27; 14 |
| CPU per save, µs | 400; 370; 365 | 356; 357; 361 | 239; 237; 237 | 234; 230; 236 |
| Allocated per save, KB | 9.4; 9.8; 10.0 | 10.3; 10.3; 10.4 | 8.1; 8.4; 8.8 | 8.7; 8.6; 8.7 |
| Log syncs per save | 0.75; 0.84; 0.83 | 0.71; 0.70; 0.70 | 0.57; 0.50; 0.70 | 0.45; 0.40; 0.44 |
| Host wait, s | 1; 20; 3 | 4; 7; 4 | | |

**The CPU time is lower in every pair, but with a node down the latency is higher in every pair.** That is [P804](bugs/P804-median-commit-is-slower-on-three-nodes.md).
