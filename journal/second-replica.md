# A second replica for reads and conditions

**Problem.** A memory error can hide or revive a row, and a leader serves that state until the next comparison ([W37](bugs/W37-wrong-row-before-comparison.md)).
Only another replica can tell. Earlier entries rejected that by reasoning alone.

**Decision.** It was built in `e1dffea8`, and reverted in `2c436dc3`. It closes the tested cases, but costs a save a fifth more busy time, and a read one round trip. It also failed a simulation seed, and was incomplete.
[Three checksums](#state-without-a-checksum) stay. W37 is open.

## The attempt

A leader sends the keys, the snapshot and its applied index to the follower that confirmed its last query, and to all followers after 20 ms. A follower that has applied that far reads its own store, and returns a digest of
each key's kind, version and total. One equal answer releases the result. If all followers differ, the leader hands over and schedules a comparison. The message needs cluster version 2.

A condition needs the key's head confirmed. The home starts that at the beginning of a commit, while the participants validate. A condition on another shard waits for it.

The scope `absent` confirms only keys that the leader does not find, so it misses revived rows and older versions. The scope `all` confirms every key.
With `all`, `ReplicaComparisonTest#neverServesARemovedRowAsAbsent` passed, as did new tests for a revived row and for a condition on a removed one.

## Cost

`ConfirmationCost`, in that commit, runs the saves and reads of `SaveGenerator` in the simulation: 6 nodes, 6 shards, and a latency setting of 1 ms for network and disk. Each cell is the range of seeds 1 to 3.
Every save there creates its note, so both scopes confirm its condition. Busy time is the simulator's charge for tasks, frames and messages. It is no CPU measurement, and omits RocksDB, so store loads are listed too.

| | Without | `absent` | `all` |
|---|---|---|---|
| **2,000 saves/s** | | | |
| Median save, ms | 9.4 | 9.6 to 9.8 | The same |
| Messages per save | 14.1 to 14.3 | 17.6 to 17.9 | The same |
| Busy time per save, µs | 324 to 329 | 397 to 408 | The same |
| Loads of heads and records per save | 2.7 | 3.7 | The same |
| **500 saves/s, and 4 reads per save** | | | |
| Median read, ms | 5.1 to 5.2 | 5.1 to 5.5 | 7.3 |
| Messages per save with its reads | 32 to 33 | 37 to 38 | 54 to 55 |
| Busy time for the same, µs | 844 to 883 | 951 to 971 | 1,302 to 1,332 |
| Loads for the same | 6.4 to 6.7 | 7.4 to 7.7 | 12.1 to 12.7 |
| **Saves/s at saturation: 1,000 open requests, and 40 times the CPU charge** | | | |
| Only saves | 3,476 to 3,484 | 1,894 to 1,939 | The same |
| The same, with a resend after 2 s | | 2,440 to 2,957 | The same |
| 4 reads per save | 1,319 to 1,352 | 1,162 to 1,239 | 552 to 583 |
| The same, with a resend after 2 s | | 1,308 to 1,427 | 924 to 978 |

Much of the loss at saturation comes from the fixed 20 ms, after which a query goes to both followers. An adaptive timeout would approach the rows for 2 s, which still lose 15 to 30% of the saves without reads.

| 3 nodes, 100 saves/s and 400 reads/s: median and p99 of a read, ms | Without | `absent` | `all` |
|---|---|---|---|
| One node is down | 3.0 to 3.1; 5.4 to 5.8 | 3.0 to 3.1; 5.7 to 5.9 | 4.9 to 5.2; 7.6 to 8.2 |
| One node's storage tasks take 50 ms more | 3.0 to 3.1; 5.4 to 5.8 | 3.0 to 3.1; 5.4 to 5.7 | 4.9 to 5.0; 7.8 to 8.2 |
| Both, on different nodes | 3.8 to 3.9; 197 to 200 | 3.8 to 4.0; 197 to 200 | 82 to 89; 270 to 291 |

No request failed in those runs, and the median save took at most 4 ms longer. With one node down and the other follower's disk stalled, every request failed, with or without the change. Each measurement began 8 s after its fault, so none covers a failover.

**A wrong guess.** [The earlier entry](fault-model-rows.md#missing-and-revived-rows) expected a round trip more in each validation. A save has none, since its only condition is on the home shard:
`UnloadedLatencyTest#savesInFourRoundTripsAndTwoFsyncs` passed, though with an unconditional put, and the median above rose by at most 0.4 ms.

## Why it was reverted

- With `all`, `UnloadedLatencyTest#readsOneShardInThreeRoundTrips` fails: the slowest read takes 80 to 90 ms, where 62 are allowed. That round trip and the second load are inherent. The busy time might shrink with batched queries, which were not tried.
- `absent` spares most reads, but costs the creation of a note as much, and closes only part of the bug.
- With `all`, seed 32 ended with "a comparison found replicas with different data". The attempt counts a differing follower as that event, so it may be a false mismatch. **Time ran out** before the cause was found, and before a run of 60 seeds had ended.
- **Time also ran out** for the rest: scans, range conditions, a log's older entries, final records, the heads behind adds and appends, backups and feeds. A scan needs more than equal digests, since each replica ends a page by its own tombstones.

## State without a checksum

A search of the leader's state and the store for values that turn one flipped bit into a wrong answer chose three. The effects are by reading.

| Value | Effect of a flipped bit |
|---|---|
| A slot of the final record filter. It has 8 KiB per replica, and lasts as long as the process | A lower slot hides outcomes, so a retried commit applies twice, or its status is `ABORTED`. Checkpoints store the slot, and snapshots copy it |
| An intent's delta in the leader's claims | It enters the total under a valid checksum. A fold then stores it on all replicas, where no comparison finds it |
| A leader's floor | A commit lands below a served snapshot, or far in the future |

Each is now held twice. The filter and the floor are compared at each use, and the delta before it is added. A mismatch stops the node, and its next start rebuilds the value.
`FinalRecordFilterTest` and `MemoryErrorTest` flip them, and fail without the checks. No format or message changes. The cost is 8 KiB per replica, 8 bytes per claimed key, and a few comparisons per save; it was not timed.

The search was not exhaustive. Horizons, watermarks, commit timestamps in flight, Raft's indexes and replies still have no checksum.

**A second execution of commits on a follower was not built, for lack of time.** The attempt repeats only the lookups. A follower would also need each request's steps, which no log entry holds, and the leader's pending claims.
Its cost is unmeasured; it needs at least the lookups above.
