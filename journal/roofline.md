# The roofline of a save

## Measured parts

`tools/benchmark/Roofline.java`, one run on the idle benchmark machine, in µs of CPU. The counts are calculated for one `cedarleaf` save and its two reads, over three replicas.

| Part | Cost | Count | µs per save |
|---|---:|---|---:|
| A dependent cache miss | 0.25 | 19 index and cache lookups | 4.7 |
| A copy of 2 KiB from or to cold memory | 0.39 | 8: three logs, three value caches and the reads | 3.1 |
| SHA-256 and CRC-32C of 2 KiB | 1.4 and 0.1 | 1 and 6 | 2.0 |
| 1 KiB through loopback TCP | 0.26 | 12 | 3.2 |
| A replica's rows through RocksDB ([measured separately](storage-cpu.md)) | 7.7 | 3 | 23 |
| **Whatever the batch size** | | | **36** |
| A direct write and sync of a reused file | 60 | 0.16, counted | 10 |
| A frame, sent and received | 39 if it wakes an idle core; 9 on a busy machine | 1.9, counted | 17 to 73 |
| **With today's batches** | | | **63 to 119** |

This leaves out the protocol's own logic and gRPC, so it is a lower bound. A commit's latency has the floor of two syncs: 6 to 18 ms at p99 if the disk takes 260 MB/s, and [no bound at the 480 MB/s of three nodes](save-latency.md#the-machines-floor).

## Where the rest goes

The first [final run](../docs/performance.md#headline), all nodes up, against a saturated run on 3 x 4 cores, whose batches are about six times as large:

| Threads, µs per save | 3 x 6 cores | Saturated | The difference is |
|---|---:|---:|---|
| Event loops | 197 | 102 | Frames, wake-ups, and [a visit to each shard in each turn](loop-cost.md#why-the-gains-are-small) |
| Disk threads and RocksDB | 53 | 51 | None |
| Client port | 37 | 18 | Packets |
| Logs | 27 | 16 | Syncs |
| Compiler and collector | 8 | 14 | Overload |
| All | 322 | 201 | |

So about 120 µs buy latency with smaller batches, and are spent only while cores are free. Of the other 200, the parts above explain about a quarter. The largest remainder is
the loops' 100 µs, whose profile is flat and waits on memory.

## What is left to try

1. **Fewer bytes,** or a disk for each node. Nothing else can fix the p99 on this machine.
2. **3 x 4 cores** fail with a third of their cores idle, and `zipf` fails at 74,000 saves/s where `viral` holds. Neither has been profiled.
3. A flat layout of a replica's state, and pooled request objects, which are 3 of the 9 KB that a save allocates.
4. The growth of resident memory over 30 minutes, and the slower restarts.
