# What the fixes of 0.9.0 cost a save

The fixes for late requests, clocks, old copies, produced sizes and connections touch the path of a save in small ways: a shorter encoding of effects, a charge for undecoded input, and the oracle's clock history. This compares release 0.8.0 (`2b043aa2`) with `db164d94`, which has most of them. It also has the earlier changes to the JIT and collector options, so no difference can be attributed to one fix.

`tools/benchmark/headline --ram-disk --users 200000 --warm-up-seconds 40 --phase-seconds 15`, three alternating runs on an otherwise idle 32-core machine. Each cell is in run order, and every run verified.

| At 40,000 saves/s | 0.8.0 | `db164d94` |
|---|---|---|
| Commit p99, all up, ms | failed, 22.7, 15.0 | 10.4, 10.7, 12.7 |
| Commit p99, one down, ms | 36.9, 21.9, 16.3 | 17.3, 17.7, 21.8 |
| Failed saves | 64,468, 0, 0 | 0, 0, 0 |
| CPU per save, all up, µs | 423, 346, 362 | 362, 361, 361 |
| CPU per save, one down, µs | 232, 237, 239 | 233, 232, 235 |
| Allocated bytes per save, all up | 12,997, 9,705, 9,640 | 11,482, 11,196, 11,259 |
| Allocated bytes per save, one down | 8,045, 8,428, 8,177 | 9,394, 9,375, 9,477 |
| The virtual cores' wait for the host, s | 139, 2, 24 | 2, 8, 2 |

The first phase of 0.8.0's first run was void, since the host starved the machine.

**Result.** No cost in CPU time or latency shows. A save allocates about 1,200 to 1,600 bytes more, or 15%. It was [traced later](inlining-and-allocation.md#the-allocation), mostly to less inlining under the new JIT options.

**Not measured:** feeds and backups at the peak rate, reads of compressed values from the store, and the fixes after `db164d94`, among them [H550](bugs/H550-full-backlog-waits-for-write-delay.md) and [H551](bugs/H551-outage-backlog-enters-at-one-node.md).

## The later fixes

This compares `9172e53d` with `9562e5c5`, 60 commits later, so again no difference can be attributed to one fix.
Among the changes that could cost a save something are the iterator bounds and span lookups for [skipped rows](skipped-rows.md#cost), the handling of [stalled requests](stalled-requests.md), and [RocksDB's checksums of entries in memory](fault-model-rows.md#missing-and-revived-rows).

`tools/benchmark/headline --ram-disk --users 200000 --warm-up-seconds 40 --phase-seconds 15`, three alternating runs of each commit, the older first, on an otherwise idle 32-core AMD EPYC virtual machine whose host had other tenants. Each cell is in run order, and every run verified.

| At 40,000 saves/s | `9172e53d` | `9562e5c5` |
|---|---|---|
| Commit p50, all up, ms | 4.96, 4.80, 6.85 | 6.43, 10.6†, 6.14 |
| Commit p99, all up, ms | 40.7, 9.54, 13.9 | 15.9, 29.1†, 14.0 |
| Commit p50, one down, ms | 9.28, 6.08, 8.26 | 7.17, 31.2†, 4.13 |
| Commit p99, one down, ms | 20.6, 15.5, 18.4 | 16.3, 96.8†, 20.0 |
| Failed saves, all up | 0, 0, 0 | 0, 0†, 0 |
| Failed saves, one down | 0, 0, 0 | 0, 0†, 0 |
| CPU per save, all up, µs | 399, 363, 361 | 371, 358†, 369 |
| CPU per save, one down, µs | 233, 232, 235 | 245, 226†, 245 |
| Allocated bytes per save, all up | 10,507; 10,656; 9,931 | 10,326; 9,925†; 10,392 |
| Allocated bytes per save, one down | 8,311; 8,863; 8,437 | 9,232; 8,715†; 9,375 |
| Log syncs per save, one down | 0.32, 0.52, 0.36 | 0.44, 0.13†, 0.69 |
| Steal time, all up, cores | 0.01, 0.03, 0.64 | 0.24, 1.64†, 0.19 |
| Steal time, one down, cores | 0.38, 0.00, 0.03 | 0.00, 1.59†, 0.00 |
| The virtual cores' wait for the host, whole run, s | 49, 77, 318 | 28, 246†, 109 |

No phase was void. † marks the run that came closest: the host withheld 1.6 cores in both of its phases, and the generator's lag was 7.1 and 9.8 ms, where more than 10 ms voids a phase. The medians below include it.

**Result.** No save failed, and no cost in latency shows: each median p50 and p99 of `9562e5c5` lies within the range of `9172e53d`. Those ranges are wide, so a cost of a few milliseconds could be missed. With all nodes up, the same holds for the median CPU time (363 to 369 µs) and allocation (10,507 to 10,326 bytes).

With one node down, a cost is possible, but these runs do not establish it:

- The median CPU time rose from 233 to 245 µs, or 5%. The 12 µs exceed the spread of the older commit's runs, 3 µs, but not that of the newer one's, 19 µs. The loops' part did not rise: 143, 141 and 144 µs before, and 144, 131† and 142 µs after.
- The median allocation rose from 8,437 to 9,232 bytes, or 9%. The 795 bytes exceed both spreads, 552 and 660 bytes, but the ranges overlap.

In both figures, the two runs without † lie above every run of `9172e53d`. Neither difference was traced.

**Not measured:** a real disk, the peak rate, feeds, backups, and the fixes after `9562e5c5`.

## The whole release against 0.8.0

This compares release 0.8.0 (`2b043aa2`) with `47e289d6`, which also has the [log's end outside the data directory](outside-log-ends.md). It includes the speed work and the JIT and collector options of 0.9.0, so it shows their sum with the fixes.

`tools/benchmark/headline --ram-disk --users 200000 --warm-up-seconds 40 --phase-seconds 15`, three alternating runs of each commit, the older first, on an otherwise idle 32-core AMD EPYC virtual machine whose host had other tenants. Each commit ran its own tool and generator.
Each cell is in run order. Every run verified, no save failed, and no phase was void.

| At 40,000 saves/s | 0.8.0 | `47e289d6` |
|---|---|---|
| Commit p50, all up, ms | 9.02†, 5.79, 5.57 | 6.40, 6.37, 5.79 |
| Commit p99, all up, ms | 77.3†, 11.1, 11.1 | 12.8, 12.3, 13.2 |
| Whole-save p99, all up, ms | 79.9†, 14.8, 14.8 | 16.9, 17.4, 17.2 |
| Commit p50, one down, ms | 9.73, 8.16, 8.13 | 6.27, 9.54, 9.28 |
| Commit p99, one down, ms | 22.0, 18.8, 17.5 | 16.1, 25.0, 22.3 |
| Whole-save p99, one down, ms | 27.6, 23.9, 22.7 | 18.9, 28.9, 27.8 |
| Longest gap of a shard at the kill, ms | 348, 290, 349 | 284, 353, 359 |
| Commit p99 of the worst second from the kill on, ms | 532, 446, 494 | 467, 569, 569 |
| CPU per save, all up, µs | 415†, 367, 358 | 371, 369, 375 |
| The loops' part of it | 203†, 221, 220 | 222, 221, 221 |
| CPU per save, one down, µs | 232, 237, 241 | 247, 242, 245 |
| The loops' part of it | 142, 143, 144 | 143, 144, 146 |
| Allocated bytes per save, all up | 10,743†; 9,544; 9,566 | 10,880; 10,673; 10,937 |
| Allocated bytes per save, one down | 8,089; 8,023; 8,137 | 9,431; 9,189; 9,094 |
| Steal time, all up, cores | 0.02†, 0.10, 0.06 | 0.01, 0.04, 0.03 |
| Steal time, one down, cores | 0.01, 0.00, 0.01 | 0.00, 0.01, 0.00 |
| The virtual cores' wait for the host, whole run, s | 78, 30, 6 | 2, 15, 4 |

In the phase with †, six leaders were evacuated, and the loops of two nodes waited for a core 5% of the time. The cause was not traced. The medians below include it.

**Result.** These runs do not show that the release is no worse than 0.8.0. It is probably a little slower:

- With all nodes up, the median p99 rose from 11.1 to 12.8 ms, the p50 from 5.8 to 6.4 ms, and the CPU time from 367 to 371 µs. Each lies within the range of 0.8.0, but only because of †. In p99 and CPU time, all three runs lie above the other two of 0.8.0.
- With one node down, the median CPU time rose from 237 to 245 µs, or 3%. The ranges do not overlap, although the 8 µs are less than the spread of 0.8.0, 9 µs. The loops account for 1 µs.
- With one node down, the median p99 rose from 18.8 to 22.3 ms, and the p50 from 8.2 to 9.3 ms. Both differences are smaller than either commit's spread, and the best run is one of `47e289d6`.
- The median allocation rose by 14% in both phases, or 1,100 to 1,300 bytes, as in the first comparison.

**Not measured:** a real disk, the full durations with 2 million notes, rates above 40,000 saves/s, feeds and backups.

## Against the baseline

The [baseline](baseline.md), `9b2f129`, has no headline tool. So the tool and generator of `503d1618` ran the nodes of each commit, on the same kind of machine, three times each in turn, the baseline first:

    tools/benchmark/headline --server-checkout CHECKOUT --ram-disk --users 200000 --warm-up-seconds 40 --phase-seconds 15 --no-kill

No node was killed, since the baseline is overloaded with all three. Each cell is in run order, and every run verified.

| 40,000 saves/s offered, all up | `9b2f129` | `503d1618` |
|---|---|---|
| Completed saves/s | 5,490; 10,829‡; 6,791‡ | 39,991; 39,985; 39,989 |
| Failed saves in the phase | 510,485; 438,415‡; 509,163‡ | 0; 0; 0 |
| Commit p50, ms | failed in each | 7.33, 6.40, 6.21 |
| Commit p99, ms | failed in each | 23.3, 12.8, 11.1 |
| Whole-save p99, ms | failed in each | 25.7, 16.5, 15.7 |
| CPU per completed save, µs | 2,685; 1,330‡; 2,064‡ | 408, 376, 370 |
| Allocated bytes per completed save | 422,155; 305,453‡; 491,981‡ | 10,544; 10,644; 10,559 |
| The generator's lag, ms | 7.9, 13.3‡, 10.5‡ | 1.7, 1.4, 1.3 |
| Steal time, cores | 0.01, 0.01‡, 0.00‡ | 0.02, 0.04, 0.02 |
| The virtual cores' wait for the host, whole run, s | 8, 1, 1 | 5, 13, 5 |

‡ marks a void phase: the generator's lag exceeded 10 ms.

**Result.** `503d1618` holds the rate, and the baseline fails most saves. The baseline's figures describe its overload, and include the work for the failed saves. They give neither its capacity nor a ratio of speeds.
The first run of `503d1618` was slower than its others, with a sync p99 of 3.7 ms instead of 1.0. The cause was not traced.

**Not measured:** the baseline with a node down, or at a rate that it holds.
