# The garbage collector

**Problem.** ZGC was the default, for its lack of pauses. On 12 cores of one machine it cost the same as G1
([save-path.md](save-path.md)). On small virtual machines it did not.

`cedarleaf` on nine 4-core machines with one loop each, one run per row, in this order on the same machines:

| Collector | 10,000 saves/s | 21,000 | 27,000 |
|---|---|---|---|
| G1, huge pages, compact headers, a fixed 250 MB young generation, `nice -n -10` | p99 37 ms, 1,076 µs | 96 ms, 601 µs | 293 ms, 499 µs |
| ZGC, 4 GiB | 15% failed, 1,374 µs | 12,263/s | 18,982/s |
| G1, huge pages, compact headers, a pause target of 10 ms | 71 ms, 1,206 µs | 116 ms, 638 µs | 8% failed, 524 µs |

ZGC touched its whole heap, 4.2 GB against 1.2 to 1.5, and got no huge pages. The likely cause is that a page which the host has not
yet backed costs 15 µs; it was not isolated. G1's pauses were 10 to 43 ms, every 400 ms at saturation.

On sixty 4-core machines at 24,000 saves/s, the p99 was 168 ms with ZGC and 93 ms with G1. But a ZGC run with a lower frame
rate had 61 ms at 30,000, so the hosts' noise is as large as that difference.

**Decision.** The last row is the default, since small machines are the common case and it needs no tuning to the heap's size.
`-XX:+UseZGC` remains for machines with spare cores and memory that is already backed.

**The cost on a large machine is open.** With three nodes on 24 cores, commit `7e58cf3` with ZGC and four loops had a p99 of 14, 23, 80
and 100 ms at 5,000 to 20,000 saves/s. Commit `e44edf2` with G1 and two loops had 30, 57 and 44 ms, and 8% failures at 20,000. These are
single runs that differ in collector, loops and everything between the commits, so the cause is not known.

The comparison on an idle machine, which replaced the pause target with a fixed young generation, is in [save-latency.md](save-latency.md#the-collector).
