# Use a Raft library, or write Raft

## Problem
The target is 40,000 transactions/s at 4-7 commands each: 160,000-280,000 replicated commands/s over 60 groups. A replica that returns with an old or empty disk must not vote, and the production code must run in a deterministic simulation. Three Java libraries were measured against a "floor": a minimal replication loop that shows what the hardware allows.

## Decision
1. **Write the multi-group Raft core**: one event loop and one group-commit log per process, with injected clock, network and disk. No library combines a shared log, streaming snapshots and deterministic simulation, and none detects a voter with an old disk. With 14 cores available, the floor spike carried 200,000 commands/s on 2.3 cores and the libraries used 6.4-13.2; limited to 3 cores, MicroRaft used 2.3 against the floor's 1.8. The cost is owning Raft's correctness, so simulation and a model check must come first.
2. **MicroRaft is the fallback; throughput does not rule it out.** With batching it carried 200,000/s on 3 cores at p99 9 ms. Its drawbacks are in-heap snapshots, a blocking `flush()`, and that transport, log and recovery are still ours to write. SOFAJRaft is the best complete library, at 3-12 times the median latency of MicroRaft even with a shared log, and about 1,000 threads per process.
3. **Batch commands per group and make the minimum fsync interval configurable.** With both (2 ms), the floor used 0.9 cores at 200,000/s, p50 3.2 ms.
4. **Use RocksDB with its WAL off, and BlobDB for 1 KiB values**, off the event loop. Storage will cost more than replication: 200,000 puts/s x 3 replicas x 7-15 µs is 4-9 cores (computed). Keep intents and hot versions in memory, since a cached get costs 5-6 µs.

## Method
- Temurin 25.0.3, G1, 8 GiB heap per process; a KVM guest (AMD EPYC, ext4 on virtio) pinned to 14 or 3 cores; loopback.
- jraft-core 1.4.1, Ratis 3.3.1, MicroRaft 0.9 with Netty 4.2.21, rocksdbjni 11.8.1.
- 3 processes, 60 groups x 3 replicas, 20 leaders each, fsync on, 1 s heartbeats, a counting state machine, 300-byte commands submitted in-process at the leader. "Batched" combines everything queued behind a group's in-flight entry into one entry (512 commands at most).
- Peak is the better closed-loop result with 64 or 512 outstanding commands per group (3 s each, after a 4-30 s warm-up). Fixed rates are open loop (5 s at 50,000/s, 3 s at 200,000/s), with latency measured from the scheduled submission time.
- CPU is user plus system time of all 3 processes, including the load driver (0.3 cores at fixed rates). A preloaded library counts fsync calls over all 3 processes.
- SOFAJRaft has no shared-log option. "Stock" is one RocksDB per group with shared timers; "shared log" is our `LogStorage` on the floor's log. MicroRaft uses the same log. Ratis has metadata log entries off, 8 MB segments and a 5 s retry cache.
- Values are the mean of two runs and p99 is the worse run; † marks a single run. Latencies are p50 / p99 in ms.

## Replication on 14 cores
| Engine | Batched | Peak/s | µs/command at peak | At 50k/s: µs/command | Latency | fsyncs/s | At 200k/s: cores | Latency |
|---|---|---|---|---|---|---|---|---|
| Floor | no | 2,007k | 2.2 | 39 | 0.7 / 1.5 | 9,500 | 2.3 | 0.8 / 1.3 |
| Floor | yes | 2,135k | 1.2 | 42 | 0.9 / 10 | 9,100 | 2.1 | 1.1 / 64 |
| MicroRaft | no | 1,512k | 6.0 | 154 | 2.2 / 5.2 | 8,300 | 8.8 | 2.8 / 7.0 |
| MicroRaft | yes | 2,108k | 3.0 | 150 | 2.5 / 114 | 8,100 | 7.5 | 2.9 / 6.2 |
| SOFAJRaft stock | no | 640k | 22 | 259 | 17 / 57 | 29,200 | 13.2 | 27 / 120 |
| SOFAJRaft stock | yes | 888k | 15 | 231 | 11 / 30 | 27,800 | 11.4 | 14 / 42 |
| SOFAJRaft shared log | no | 1,333k | 9.1 | 222 | 19 / 108 | 7,400 | 11.3 | 29 / 161 |
| SOFAJRaft shared log | yes | 1,978k | 4.2 | 224 | 7.4 / 36 | 7,100 | 11.4 | 8.2 / 44 |
| Ratis gRPC | no | 21k | 432 | 1,471 (a) | 612 / 1,532 | 20,900 | - | - |
| Ratis gRPC | yes | 1,092k | 12 | 246 | 12 / 31 | 23,300 | 12.4 | 13 / 76 |
| Ratis Netty † | no | 25k | 315 | 649 (b) | 32 / 111 | 17,400 | - | - |
| Ratis Netty † | yes | 730k | 8.9 | 142 | 28 / 46 | 9,700 | 6.4 | 35 / 138 |

(a) Offered 10,600/s (half of peak), completed 8,500/s. Asynchronous flush, fixed thread pools and append composition off gave a 17k peak and 40 / 305 ms at 8,700/s. (b) Offered 12,500/s.

Threads per process and idle cores (all 3 processes): floor 30 and under 0.01; MicroRaft 93 and 0.06; SOFAJRaft 930-1,050 and 0.2; Ratis gRPC 650 and 0.44; Ratis Netty 430 and 0.18.
With a 2 ms minimum fsync interval †, batched, at 200k/s: floor 0.9 cores, 3.2 / 4.4; MicroRaft on virtual threads 4.9 cores, 3.3 / 6.9; SOFAJRaft shared log 11.6 cores, 7.5 / 18.

## Replication on 3 cores in total
| Engine | Peak/s unbatched | Peak/s batched | Batched latency at 50k/s | Batched at 200k/s |
|---|---|---|---|---|
| Floor | 1,268k | 1,982k | 0.6 / 2.0 | 1.8 cores, 0.9 / 1.7 |
| MicroRaft, virtual threads | 696k | 1,516k | 3.2 / 17 | 2.3 cores, 3.0 / 9.1 |
| SOFAJRaft shared log † | 437k | 776k | 35 / 69 | 2.2 cores, 37 / 81 |
| SOFAJRaft stock † | 169k | 233k | 57 / 309 | not run |
| Ratis gRPC † | 8k | 293k | 84 / 590 | completed only 166k/s |

## RocksDB JNI, WAL off (CPU µs per operation)
One writer, batches of 100, random 24-byte keys, incompressible values, LZ4, a 10-bit bloom filter and a 128 MiB block cache. Puts run for 40 s (250,000/s for 100 B, 100,000/s for 1 KiB) and include flush and compaction until none is pending.

| Values | Put | Of which writer thread | Write amplification | Get: 10,000 hot keys | Get: uniform, page cache | Get: uniform, direct I/O (wall µs) | Get: missing |
|---|---|---|---|---|---|---|---|
| 100 B, 10 million keys | 6.7 | 3.6 | 3.5 | 4.8 | 9.1 | 48 (130) | 1.8 |
| 1 KiB, 4 million keys | 22.5 | 3.9 | 5.7 | 6.0 | 10.0 | 44 (138) | 1.6 |
| 1 KiB BlobDB, 4 million keys | 15.3 | 3.2 | 1.9 | 6.4 | 10.3 | 46 (156) | 1.0 |

This is the sequential run. A run with all three concurrent gave 7.2, 25.7 and 19.8 µs per put. No blob cache was configured.

## Features (read from source and issue trackers, not tested)
All three have pre-vote, check-quorum, ReadIndex, leadership transfer, learners and membership change. None coalesces heartbeats (SOFAJRaft issues 135 and 576 are open). All three ran on JDK 25; the Netty in SOFAJRaft (4.1.42) and Ratis warns about `sun.misc.Unsafe`.

| | SOFAJRaft | Ratis | MicroRaft |
|---|---|---|---|
| Streaming snapshots | Yes: chunked files, throttled | Yes: chunked files or application transfer | No: chunks stay on the heap (issue 52) |
| Deterministic simulation | No: static clock, 4 Disruptor threads per replica; transport is pluggable | No: static clock, own threads; transport is pluggable | Yes: clock, random, executor, transport and store are injectable; `flush()` blocks |
| Shared log | Only through a custom `LogStorage` | No: `ServerState` constructs the log | Only through a custom `RaftStore` |
| Voter with an empty disk | None; maintainers advise removing the peer (issues 952, 1000) | Partial: a candidate with commits ignores empty-log votes (RATIS-1995) | None; documented as unsafe |
| Voter with an old disk | None found | None found | None; documented as unsafe |
| Last release | 1.4.1, jar dated 2026-06-15 | 3.3.1, date unconfirmed (jar dated 2026-06-25; 3.2.2 tagged 2026-04-04) | 0.9, date unconfirmed (0.8 tagged 2025-05-26) |
| Source read as of | 2026-04-28 | 2026-07-21 | 2025-06-18 |

## Caveats
- The floor is a lower bound. It has no elections, retransmission, flow control, recovery or snapshots. The shared log has no recovery or segment management either, which also favors MicroRaft and SOFAJRaft's shared-log rows.
- CPU per command at a fixed rate is not a constant: engines spend spare cores on smaller batches and more thread wakeups. Size capacity from the 3-core table. A Ratis profile showed 31% of samples in futex calls and 16% in fdatasync, so bare metal may narrow the gaps.
- The disk is fast (a commit takes under 1 ms) and all replicas share it and one journal, which penalizes one log per group. Peaks near 2 million/s write about 1.9 GB/s and are probably limited by the disk.
- Unrelated workloads used the same disk and the other cores. Peaks differed by up to 28% between runs. The floor's 10 and 64 ms and MicroRaft's 114 ms p99 each occurred in one run of two (the other run: 1.6, 4.4 and 7.1 ms).
- Phases last seconds, without faults, network delay or real snapshots. Library tuning was brief, and Ratis's unbatched limit was not diagnosed.
- The RocksDB databases are 1.3-4 GB and insert-only. Larger ones compact more, and overwrites add blob garbage collection.
- The benchmark programs were throwaway prototypes and are not in this repository.
