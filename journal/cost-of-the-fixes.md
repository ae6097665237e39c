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
