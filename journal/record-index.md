# Finding a key's newest version without an iterator

## Problem

At `4b2d922`, a save cost 436 µs over three nodes. In its profile, seeks for log tails took 3.1% of all CPU, head
loads 2.6%, gets for notes 1.2%, and waking and parking the disk threads 1.7%. Only leaders cached heads, so a
failover doubled the loads just when a third of the cores was gone.

## Decision

Every replica keeps a [record index](../docs/storage.md#record-index) on its loop and updates it at apply. It replaced the
leader's head table and the blob table, and a hit needs no other thread and no later task.

| Question | Choice | Rejected, by reasoning and not by measurement |
|---|---|---|
| Where is the head? | In memory | A head row, found by a get: three more rows per save in every drain and compaction, and a read at apply for adds that arrive out of order |
| What names a key? | 112 bits of SHA-256, as in both replaced tables | The whole key needs a second, dependent cache miss. A cheap hash would let a client construct a collision, and so a wrong answer |
| One table or many? | One per group, in segments of at most 4 MiB | One per loop cannot drop a group. A single array pauses the loop while it grows |
| On the heap? | Entries are, in segments that G1 does not copy, because the heap has huge pages. Small values and log entries are not | |
| Which log entries? | Each log's newest | I first planned a ring of recent rows. But the workload reads the log of a user whose save is still in flight, so the visible entry is on average 50 s old |

The same observation is the reason for keeping recently replaced versions: such a read waits for the save, and its
snapshot is then just below the newest version.

A counter's head no longer lists its deltas, so a fold every 128 adds is enough, not every 32.

## Gain by itself

`tools/storage-benchmark cedarleaf 150`, one run each, concurrently on the same 12 cores of a busy machine. Figures are µs
of CPU per save over three replicas, and include the log and the building of requests.

| Commit | Store threads | Loop | Total | Load p99, ms |
|---|---|---|---|---|
| `942cb4c`, before | 106.4 | 37.7 | 194.7 | 14.8 |
| `b071ce9`, with the index | 56.4 | 48.7 | 156.0 | 0.5 |

The loop pays for the index: about 8 µs per save in the profile of the [row benchmark](write-path.md#method), half of it the cache
miss for the entry. The effect on a failover was not measured separately.

## Mistakes

- I took writes to be idempotent. Rows are, but a total is not, and a restore may load a page twice. So each page
  discards the index, and no head is loaded during replay.
- At first an append to an unknown log was not indexed, since an earlier append may have a higher timestamp. A restarted
  follower would never have learned a log. The index now knows an upper bound of all missing versions, which starts at the checkpoint's
  newest commit.

## What remains

A restarted follower learns no counter until it leads, and then loads each once. A read of more than one log entry, or of
an entry above 268 bytes, still seeks. Eviction is random.
