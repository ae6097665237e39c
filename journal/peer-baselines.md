# Which existing system to compare against

## Problem

A throughput figure means little without the same save on an existing system, on the same cores and with the same durability. [tools/peers](../tools/peers/README.md) runs one save (a 1 KiB note with a version check, a counter increment and a log entry, fsynced on 2 of 3 replicas) on each candidate, and verifies the totals. Its README gives the profiles, versions and method. The servers had 12 cores of one 32-vCPU AMD EPYC virtual machine, on loopback.

## First results

The run with the highest throughput for each peer and profile. `tools/peers/results.csv` has every run of this first series.

| Peer | Profile | Saves/s | Concurrency | p50 ms | p99 ms | p50 ms at concurrency 1 | Attempts per commit | Server CPU ms per save |
| --- | --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| MongoDB, 3 shards | uniform | 453 | 192 | 428.9 | 777 | 17.2 | 1.00 | 25.64 |
| MongoDB, 3 shards | zipf | 244 | 64 | 118.8 | 5,313 | 17.1 | 1.90 | 47.00 |
| MongoDB, 3 shards | viral | 189 | 16 | 71.2 | 457 | 24.9 | 1.33 | 57.65 |
| PostgreSQL, unsharded | uniform | 19,854 | 256 | 11.0 | 44 | 1.3 | 1.00 | 0.38 |
| PostgreSQL, unsharded | zipf | 7,834 | 64 | 1.6 | 175 | 1.6 | 1.00 | 0.72 |
| PostgreSQL, unsharded | viral | 5,787 | 16 | 1.4 | 27 | 1.2 | 1.00 | 0.65 |
| PostgreSQL, 3 shards, 2PC | uniform | 8,198 | 192 | 21.9 | 83 | 4.4 | 1.00 | 1.23 |
| PostgreSQL, 3 shards, 2PC | zipf | 4,983 | 64 | 7.6 | 164 | 5.2 | 1.00 | 1.91 |
| PostgreSQL, 3 shards, 2PC | viral | 3,840 | 64 | 6.5 | 239 | 3.8 | 1.00 | 2.27 |

All 36 MongoDB and PostgreSQL runs passed verification, with no unknown outcomes.

**Ignite had no valid result.** Two `uniform` runs at concurrency 64 completed. The second reached 2,908 saves/s
(p50 21 ms, p99 44 ms, 3.5 ms of CPU per save; the JIT compiler may not have been warm). Both failed verification: the
counter sum equalled the acknowledged commits, but `SELECT COUNT(*)` on the log was 5.4% lower. The cause is not
determined. Ignite may answer `COUNT(*)` from a size estimate, so this does not establish data loss; verify with a
full scan first. In the next run, at concurrency 256, the client connections closed and no further run completed.

etcd was not run.

## Decision

- **Unsharded PostgreSQL on `uniform` is the baseline for cost:** 19,854 saves/s at 0.38 ms of CPU each. It does no distributed commit, and was the fastest.
- **PostgreSQL with two-phase commit is the baseline for a sharded save:** 8,198 saves/s, and 3,840 on `viral`.
- MongoDB was starved of CPU in this setup, so a ratio against it would flatter this project.
- Every measured peer lost more than half of its throughput on `viral`, where saves contend for one counter. That supports commuting counter intents.

## Limitations of the first series

- Each number is a single run on a shared machine: other work used the disk and 5-87% of the other 16 cores. The
  variance is large: at concurrency 16, unsharded PostgreSQL measured 3,358 saves/s for `zipf` and 5,787 for the more
  contended `viral`. Repeat the runs on an idle machine before publishing a ratio.
- `uniform` throughput was still rising at the highest concurrency, so those three rows are lower bounds.
- MongoDB is CPU-bound (11 processes on 12 cores), and its numbers probably understate a production deployment.
  Transparent huge pages are not set as it recommends. Its profile shows tcmalloc's slow path and 43% kernel time, and
  with `GLIBC_TUNABLES=glibc.pthread.rseq=0`, the documented setting for per-CPU caches, it refuses to start on this
  kernel (SERVER-121912). Runs of 3-4 s with 7.0.34 and 8.0.23 gave similar `uniform` throughput, 360-470 saves/s.
- The two-phase commit client has no coordinator recovery and no cross-shard snapshot, so a reader can see part of a
  save. No peer was run at serializable isolation, with stalled clients, or with faults.
- With 3 shards, only 2 of 9 saves touch three distinct shards. With 60 shards nearly all would.

## Making Ignite's runs valid

| Symptom | Cause | Change |
| --- | --- | --- |
| The log was 5% short | `COUNT(*)` is not exact: it gave 13,766 where a full scan gave all 14,524 | Verify by a full scan |
| Connections closed, with `IllegalReferenceCountException` | When a blocking call gets an error, such as a lock conflict, `TcpClientChannel.send` releases a buffer that the write has already released | Asynchronous calls |
| Connections still closed | From the client's source and the `AssertionError` in its log: a rollback forgets the writes in flight, and a late acknowledgement of one closes the channel | One client per node, which sends no direct writes |
| On `viral`, saves stalled for more than 30 s | Not found. Writing the log last did not help, nor did taking the exclusive lock at once (31 saves/s, then a stall) | Saves queue for their counter in the generator |
| Verification failed with one client per node | Apparently a query's snapshot lags behind other clients' commits | Wait 3 s before the scan; it has not failed since |

## Tuning

Single runs of 4 or 5 s on an idle machine, on `uniform`: saves/s, and µs of CPU per save.

| Clients | 128 | 192 | 256 | 512 | 1,024 | 4,096 |
| --- | --- | --- | --- | --- | --- | --- |
| PostgreSQL | 23,264, 343 | | 22,329, 374 | 23,213, 401 | 20,434, 481 | |
| PostgreSQL, `commit_delay=200` | | | 21,825, 381 | 21,963, 417 | 20,324, 491 | |
| PostgreSQL, 2PC | | 9,758, 1,060 | | 10,098, 1,078 | | |
| etcd | | | 3,019, 2,991 | | 3,020, 3,049 | |
| cedartx, 1 loop | | | | | 31,465, 217 | 31,868, 224 |
| cedartx, 2 loops | | | | | 48,833, 179 | 39,576, 286 |

PostgreSQL got larger buffers and WAL limits, generic plans, and standbys that serve no reads. The two-phase commit now
sends each participant's writes and `PREPARE TRANSACTION` in one round trip, in parallel, as cached statements. These
changes were not measured one by one. On an overloaded machine, `commit_delay=200` had seemed to gain 10-29%; on the idle
one it gained nothing. On `viral`, two-phase commit did 4,215 saves/s with 32 clients and 3,768 with 64.

The other client counts were chosen from runs on the overloaded machine. Ignite's are the least certain: it was not run
validly above 256 clients, and there it did more on `viral` with 64 clients than with 16 (372 and 274 saves/s).

## Side by side, in runs of 6 s

The alternating rounds, each
on new data and in this order: saves/s, p99 in ms, and µs of CPU per save.

| Round | PostgreSQL `uniform` | cedartx `uniform` | cedartx `viral` | cedartx `zipf` |
| --- | --- | --- | --- | --- |
| 1 | 15,829, 114, 425 | 30,896, 115, 347 | 40,499, 59, 238 | 29,876, 114, 368 |
| 2 | 22,330, 24, 358 | 46,743, 45, 178 | 33,153, 75, 333 | |
| 3 | 22,353, 24, 355 | 51,308, 44, 168 | 34,238, 77, 312 | |

In round 1 both systems were slow, and the virtual CPUs waited 5.6 s for the host, against 0.5 s or less in the others.

Open: with 2 loops, a cluster's second run cost 286 to 333 µs per save in three of four cases, also on `uniform` (with 4,096
clients), where the first cost 168 to 179. Garbage collection of versions begins after the snapshot lifetime of 60 s, and
compaction grows with the data; either may be the cause. Running `viral` first, and one long `uniform` run, would tell.

## Client counts, on an idle machine

Single runs of 4 s, on one cluster per system. Saves/s by client count; the chosen count is bold, and a
count in parentheses was chosen from the earlier runs above. Neighbouring counts differ by no more than repeated runs do.

| System | `uniform` | `zipf` | `viral` |
| --- | --- | --- | --- |
| PostgreSQL | 96: 14,582; 192: 18,197; (**128**) | 16: 7,182; 32: 6,961; **64**: 8,007 | 8: 4,415; **16**: 5,126; 32: 4,704; 64: 4,908 |
| PostgreSQL, 2PC | 256: 7,998; 768: 7,884; (**512**) | 32: 5,157; **48**: 5,998; 96: 5,175 | 16: 2,692; 24: 3,678; 48: 3,614; (**32**) |
| etcd | 128: 2,692; 512: 2,724; (**256**) | **16**: 1,981; 64: 1,294 | 8: 925; 32: 752; (**16**) |
| Ignite | 128: 2,380; **256**: 2,846; 512: 2,787 | **64**: 1,058; 128: 1,092 | **32**: 882; 96: 842 |
| cedartx, 2 loops | 2,048: 44,565; 1,024: 45,896; 4,096: 42,210 | | |
| cedartx, **3 loops** | **2,048**: 65,622; 1,024: 48,875; 4,096: 46,803 | | |

cedartx's runs took 5 s, in the order shown, so the first count may have gained from its position. etcd stays at Debian's 3.4.23: conda-forge offered 3.4.16.

## A steady state within half an hour

The runs above end before cedartx collects garbage and before PostgreSQL's first checkpoint, and `uniform` is always first.

| Option | Verdict |
| --- | --- |
| A new cluster and 65 s of warm-up for every run | No order at all, but 33 runs of 100 s take 55 minutes |
| A shorter snapshot lifetime, so that collection starts early | Old versions would die in the write buffer, which flatters cedartx |
| Generators scheduled back to back, so that the load never pauses | One run's verification would fall into the next one's measurement |
| One warm-up per system, with the order of systems and of profiles rotated over three rounds | **Chosen** |

Rounds 1, 2 and 3 at `aa41022`, each started with `ROUNDS=N tools/benchmark/compare`. They took about 7.5 minutes each, and round 4 took 5.

| System | Profile | Saves/s | p99 ms | CPU per save, µs |
| --- | --- | --- | --- | --- |
| cedartx | `uniform` | 53548, 45090, 45101 | 116.7, 118.4, 115.3 | 187, 215, 242 |
| cedartx | `zipf` | 41157, 29000, 38548 | 184.2, 586.8, 167.2 | 234, 322, 288 |
| cedartx | `viral` | 31340, 42022, 54981 | 230.1, 122.9, 96.4 | 361, 224, 195 |
| PostgreSQL, unsharded | `uniform` | 24990, 21084, 22636 | 23.18, 22.43, 26.68 | 315, 382, 349 |
| PostgreSQL, unsharded | `zipf` | 8490, 8118, 8286 | 156.75, 165.85, 162.58 | 651, 686, 692 |
| PostgreSQL, unsharded | `viral` | 5945, 5358, 5565 | 23.3, 26.5, 26.11 | 579, 654, 628 |
| PostgreSQL, 3 shards, 2PC | `uniform` | 10593, 9777, 9493 | 111.32, 120.97, 124.25 | 1030, 1131, 1150 |
| PostgreSQL, 3 shards, 2PC | `zipf` | 5748, 5910, 5682 | 66.04, 53.5, 56.08 | 1437, 1335, 1495 |
| PostgreSQL, 3 shards, 2PC | `viral` | 4297, 4041, 3985 | 44.5, 48.18, 47.76 | 1597, 1650, 1730 |

By position on its cluster, cedartx's median was 53,548 saves/s first, 42,022 second and 38,548 third, so its cost may still rise
after 150 s. PostgreSQL's checkpoints cost it nothing visible: 22,636 saves/s, against 22,330 in the short runs without any.
etcd did about a third less than in runs of 4 s; it does not compact its history in this setup.
