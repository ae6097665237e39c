# The paths beside the timed save

**Problem.** The save benchmarks use generated IDs, gRPC and small values. `tools/benchmark/paths` measures the rest;
[docs/performance.md](earlier-results.md#other-paths) has its figures. The profiles below are of one node on an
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

## First profiles

| Path | Profile |
|---|---|
| HTTP | Armeria's threads use nearly as much CPU as the event loops (19% and 23%), with no method above 3%. The JIT compiler took 53% of the samples in this cold run. A request usually also reaches a node that must forward it |
| 1,000 steps | Flat: the loops take 50%, and the largest single items are the head cache's probes and the sweep of active keys, 5% each. A step costs about 25 µs over three replicas |
| 1 MiB values | Copies, checksums and page faults: draining to RocksDB 17%, its flush 14%, the log 10%, peer frames 6%, zeroing new arrays 6%. Building RocksDB's write batch alone is 10% |
| Catch-up | 8 of 13 s passed before the node had started. The JIT compiler took 40% or more of the samples, and applying entries 7% |

The worst results were the p99 of saturating 1 MiB saves (559 ms), and HTTP and fully staged saves at about three times a
save's CPU. Twenty 1 MiB saves a second nearly doubled the p99 of small saves, from 7.7 to 14 ms.

## The copies of a value

Counted in the source, from the client's socket to the file that keeps the value:

| Stage | Passes over the value | Replicas |
|---|---|---|
| gRPC | Socket read, Armeria's deframer if the message spans frames, parsing | Leader |
| Step digest | SHA-256 | Leader |
| Log entry | Serialization | Leader |
| Replication | Per follower: into the frame, socket write, socket read, into an array that the parsed entry aliases | All |
| Write-ahead log | Into the buffer, two CRC-32Cs (record and frame), file write | All |
| Store, with RocksDB's blobs | Write buffer, encoded batch, at least two copies in JNI, memtable, checksum, file buffer, file write; more in each relocation | All |
| Store, with its own blob files | Into a chunk, CRC-32C, file write | All |

The copies themselves were cheap, and the new memory was not: the kernel's zeroing of new pages had 18% of the samples,
`memcpy` and array copies 8%, SHA-256 2% and CRC-32C 0.3%. So the fix belonged in the store, which now has its own blob
files. With them a 1 MiB save took 15 to 18 ms of CPU in four of five runs, not 47, and 36 in the first run on a new
machine. In a profile after that change, array copies, CRC-32C and SHA-256 together had 4% of the samples, so the
remaining passes were left alone.

HTTP/2 frames of 256 KiB, not 16, gained nothing (17.1, 14.6 and 17.6 ms against 36.2 and 15.8) and were not kept.

## HTTP, staging, scans and restart

Each change affects only its own path, so they were measured together, against the same commit with them reverted:
alternately on an idle machine, for 3 s each. One of the three runs without them was lost to a script timeout, and another,
the first on the machine, was slow on every path. So the comparison rests on one run, and the gains are about 10%.

| Change | Without | With |
|---|---|---|
| HTTP: no route and path caches, and a response in one piece. CPU per save, µs | 781 (and 1,381) | 671, 713, 686 |
| Staged steps of up to 4 KiB stay in memory until a checkpoint. CPU per save, µs | 904 (and 3,675) | 833, 675, 798 |
| Scans decode the partition once, and size the response off the loop. CPU per scan, µs | 1,612 (and 2,561) | 2,269, 1,624, 1,469 |
| The client port starts during recovery. Restart of all nodes, s | 6.6 (and 8.3) | 7.3, 6.6, 6.0 |

The last two show no gain beyond the noise. They were kept because they remove work that the profiles showed: 8% of a scan's
samples on the event loop, and 1.4 s of class loading, half of it a JSON marshaller that Armeria's gRPC builder always
generates, before a node opened its log.

- **HTTP.** Every path holds a new ID, so Armeria's caches missed, evicted and woke a maintenance thread for each request: 4% of
  the samples. The JIT compiler had 35% even after 15 s of HTTP load, and Armeria's threads 16%, of which parsing JSON is
  1.5. The rest of the ratio to gRPC is forwarding, and smaller batches at the lower rate.
- **Staging.** Loading the steps had 9% of the samples, and the write buffer 7%. A fully staged save is four requests and
  nine replicated commands before resolution, where a plain save is one and three, so it will stay near three times the cost.
  A client that stalls for more than a second gains nothing from the buffer.
- **1,000 steps.** Still flat, with nothing above 5% but page faults. Not changed.

## An ahead-of-time cache for nodes

JDK 25's cache, with classes and method profiles from 15 s of `cedarleaf`. Three nodes on 12 cores of an idle machine, three
alternating runs:

| | Without | With |
|---|---|---|
| First start, s | 5.7, 4.7, 5.4 | 3.9, 3.9, 3.9 |
| Restart of all nodes, s | 5.6, 6.4, 6.2 | 5.0, 5.3, 5.0 |
| `uniform` saves/s over the first 16 s | 20,436, 30,753, 26,692 | 28,699, 24,621, 27,980 |

It saves 1.2 to 1.5 s of a start, and does not shorten the warm-up: the cache holds no compiled code. Training takes 41 s
and 70 MB for each build, so `bin/cedartx` does not do it.

## Every run, before and after

`0275f92` and `aa41022` alternately, with the command on the performance page. The difference includes the blob files, G1 and
the batching of frames. In the first old run the virtual CPUs waited 378 s for the host.

| Path | Old per second | New | Old p99 ms | New | Old CPU µs | New |
|---|---|---|---|---|---|---|
| Save, for reference | 1815, 33986, 39700 | 42073, 48128, 50232 | 595.82, 43.74, 27.51 | 27.17, 24.74, 23.68 | 777, 251, 211 | 174, 151, 147 |
| Save under an application's ID | 24095, 31219, 32629 | 36491, 35715, 33001 | 51.57, 39.89, 38.19 | 40.55, 34.24, 34.55 | 361, 280, 276 | 240, 259, 280 |
| Save over HTTP | 8556, 9701, 8851 | 13603, 17273, 11362 | 117.43, 153.71, 118.22 | 86.86, 63.37, 86.38 | 1081, 1049, 1252 | 718, 600, 923 |
| Fully staged save | 7761, 8930, 12346 | 15761, 16469, 15696 | 132.89, 195.21, 146.76 | 55.85, 50.45, 49.4 | 1073, 1175, 779 | 465, 467, 477 |
| Save of a 1 MiB value | 190, 236, 180 | 303, 315, 259 | 306.33, 87.89, 168.83 | 73.65, 40.91, 53.38 | 45507, 42136, 49682 | 17480, 12361, 15304 |
| 1,000-step transaction | 275, 341, 351 | 439, 441, 332 | 54.39, 34.93, 36.7 | 33.87, 45.32, 49.47 | 28478, 22559, 20894 | 17166, 16147, 25046 |
| Scan of 1,000 items | 224, 1365, 1238 | 1002, 732, 839 | 63.3, 15.52, 18.85 | 20.82, 22.9, 20.63 | 3304, 1656, 2231 | 2025, 2315, 2088 |
| Last 10 entries of a million-entry log | 12608, 25026, 24427 | 37133, 37311, 29040 | 11.68, 5.4, 4.93 | 3.36, 2.72, 5.11 | 66, 24, 26 | 15, 16, 23 |
| Small saves alone | 5000, 5000, 5000 | 5000, 5000, 5000 | 497.33, 10.12, 5.1 | 9.57, 15.23, 9.8 | 707, 1173, 1123 | 967, 1135, 993 |
| Small saves beside 20 saves of 1 MiB a second | 5000, 5000, 5000 | 5000, 5000, 5000 | 82.07, 8.51, 34.96 | 18.24, 10.58, 13.11 | 1296, 1118, 1203 | 997, 996, 1043 |
| Small saves beside 20 1,000-step transactions a second | 5000, 5000, 5000 | 5000, 5000, 5000 | 354.72, 7.2, 5.83 | 7.15, 11.71, 8.83 | 1800, 1194, 1160 | 991, 1043, 1046 |
| Unloaded save | 53, 467, 449 | 435, 506, 516 | 44.45, 5.14, 5 | 5.06, 4.05, 4.01 | 19770, 3548, 3591 | 3628, 2948, 2928 |
| Unloaded read | 198, 1685, 1156 | 986, 992, 971 | 18.84, 1.44, 3.47 | 2.95, 3.01, 3.96 | 4722, 526, 833 | 690, 643, 696 |

Worse than in the two undisturbed old runs, with no cause found: the rate of scans, the p50 of an unloaded read (0.99 ms against
0.55 and 0.78), and the p50 of small saves at 5,000/s (4.4 to 4.7 ms against 3.3 and 3.9). During scans one thread, apparently
the generator's, used a whole core, and no node thread more than half.

## The two regressions

The unloaded read waited for the round pacer, which [has been removed](turn-pacing.md#the-slow-read).

The slow scans did not recur, and their cause at `aa41022` was not found. On an overloaded machine, alternately, the new data path served 1,714 and 849 scans/s at
2,006 and 1,947 µs, and `4b2d922` 1,313 and 410 at 2,164 and 3,473 µs. The profile did show a new cost. Each record was charged to the memory budget twice,
with an atomic update of a shared counter, which took a tenth of a scan's samples. The charge now grows in steps of up to 16 KiB.

After 25 s of fully staged saves, the JIT compiler still had 29% of the samples. `tools/benchmark/paths` therefore warms up the HTTP and staging code first.
