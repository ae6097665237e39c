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
