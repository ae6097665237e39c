# The paths beside the timed save

**Problem.** The save benchmarks use generated IDs, gRPC and small values. `tools/benchmark/paths` measures the rest;
[docs/performance.md](../docs/performance.md#other-paths) has its figures. The profiles below are of one node on an
overloaded machine, so they show shares and not times.

## Round trips

The simulation drew every delay at random, so it got a mode without jitter. With a round trip of 20 ms, 30 requests each,
on 3 and on 6 nodes:

| Request | Fsync | Floor | Mean | Longest |
|---|---|---|---|---|
| Save on three shards | 0 | 80 ms | 80.7 ms | 80.9 ms |
| Save on three shards | 3.5 ms | 87 ms | 87.8 ms | 90.1 ms |
| Read of one shard | | 60 ms | 60.4 ms | 60.5 ms |

The remainder is about the simulated scheduling delay. Nothing needed to change.

## Command start

CPU seconds of `cedartx get`, in three alternating runs:

| Variant | CPU |
|---|---|
| Before | 2.85, 2.77, 2.46 |
| Build only the named subcommand's picocli model | 2.11, 2.43, 2.24 |
| Also start from a dynamic class data archive | 1.60, 1.42, 1.43 |

Both were kept. The first data command of a build writes the archive, which makes that one take about 2 s longer. An AOT
cache was no faster than the archive (1.8 s of CPU each, before the picocli change) and took twice as long to create.

## Profiled and not improved

| Path | Profile |
|---|---|
| HTTP | Armeria's threads use nearly as much CPU as the event loops (19% and 23%), with no method above 3%. The JIT compiler took 53% of the samples in this cold run. A request usually also reaches a node that must forward it |
| 1,000 steps | Flat: the loops take 50%, and the largest single items are the head cache's probes and the sweep of active keys, 5% each. A step costs about 25 µs over three replicas |
| 1 MiB values | Copies, checksums and page faults: draining to RocksDB 17%, its flush 14%, the log 10%, peer frames 6%, zeroing new arrays 6%. Building RocksDB's write batch alone is 10% |
| Catch-up | 8 of 13 s passed before the node had started. The JIT compiler took 40% or more of the samples, and applying entries 7% |

These remain the worst results: the p99 of saturating 1 MiB saves (559 ms), HTTP and fully staged saves at about three
times a save's CPU, and the CPU per save at a low rate (1.2 ms at 5,000 saves/s, with 2 loops per node). A class data
archive for nodes was not tried. Twenty 1 MiB saves a second nearly double the p99 of small saves, from 7.7 to 14 ms.
