# Shard entries that a replica applies in place

## Problem

At 4b2d922 a shard's entry was a protobuf `CommandBatch`, and its tables were `LinkedHashMap`s keyed by
`UUID`. In a profile of the headline load, the shard's own code had 18.3% of the CPU and 28.9% of the
allocation: about 80 µs and 22 KB per save. Parsing on followers (2.7% of the CPU) and serializing on
leaders (2.2%) were the largest parts; the rest was spread over maps, key objects and SHA-256 per key.

"Own code" here means samples whose innermost frame of this project is in `state`, `intent` (without
`Settler`), `participant`, `Shard`, `ShardLeader` or `Sweeper`. Codecs and tables count for their caller.

## Design

- The commands of a save are SBE messages, which the leader writes into the entry when it proposes
  them. An effect is one row without its timestamp, so applying it is one call of the store. Leaders
  apply the same bytes as followers.
- A validated intent is a copy of its command in a pooled array.
- A home lists unresolved intents per participant, in log index order. A commit appends, a watermark
  removes a prefix, and a settle query is a binary search, so no replica needs a table by ID for them.
  The ID breaks ties, because replicas compare their state rows byte for byte.
- The leader reuses its key states, and each validation that ends within its call. A tick visits only
  the keys that were added or became unused since the last one, and idle hot counters.
- `Format1Migration` converts released entries when they are applied, not when the log is opened. That
  also covers old entries and state rows that arrive from another replica.

## Measurements

The design by itself (`1449a14` against `cff47cc`): bytes allocated per save inside `Shard`, in the
in-process test cluster, with 32 saves per batch and a 2,000-byte note. One run each.

| | Before | After |
|---|---:|---:|
| Both followers of the three shards | 19,004 | 1,668 |
| The three leaders, with the coordinator and the calls still in protobuf | 16,955 | 9,328 |

The times of that benchmark were useless, because other work shared its cores.

Profiles of three node processes, one run each. The later two include other designs, ran on a busy
machine with the JIT compiler still active, and were void by the generator's lag. Shares are of all CPU.

| Run | Own code | Per save | Leaders | One follower | Follower / leader | With store calls |
|---|---:|---|---:|---:|---:|---:|
| 4b2d922, `cedarleaf`, 3 x 6 cores | 18.3% | 80 µs, 22 KB | 12.6% | 2.7% | 0.21 | 0.23 |
| `2206ea6`, `cedarleaf`, 3 x 3 cores, 15,000/s | 13.8% | 44 µs, 2.8 KB | 9.8% | 1.7% | 0.17 | 0.26 |
| `86e708c`, `hot-counter`, 3 x 3 cores, 21,000/s | 16.3% | 31 µs, 0.8 KB | 11.3% | 2.4% | 0.21 | 0.31 |

The budget was 25 µs and 0.7 KB, so both are missed. What remains:

- Lookups by ID are the largest CPU item, 2 to 4% of all. They do little work, so the cause is probably
  cache misses: with 0.6 to 0.8 entries per save, a replica touches its tables for only a few commands at a time.
- Staging is still protobuf, and allocates about 1 KB per save.
- 0.8 KB were arrays of intents above 512 bytes, which matches the notes of saves whose home had moved
  to the hot counter. Arrays of up to 8 KiB are now pooled; that was not measured again.
- `Intent` and `KeyUse` objects are about 0.4 KB. Reads, settle requests and commits refer to an intent
  after its release, so a pool would risk a wrong answer.

In the `hot-counter` run, each node had one loop. The busiest used 0.82 cores and the others 0.71 and
0.73, which suggests about 5 µs per add for leading the counter. `Counter` itself had 0.6% of that loop.
The run had only 1,000 users, which limited its rate, so it says nothing about 50,000 adds/s.

## Other decisions

| Option | Result |
|---|---|
| Staging commands as SBE messages, and one row for an `OPEN` record and its staged intents | Not built. Staging had 1.7% of the CPU at 4b2d922. It is the next step for allocation |
| Keep staged steps in memory after their checkpoint | Built for leaders only, 1 MiB per shard, so that a stalled save's commit loads nothing. Not measured by itself |
| Fold a counter every 128 adds instead of 32 | Folds fell from 0.015 to 0.004 per save |

## Wrong guesses

- A follower was expected to become much cheaper relative to a leader. It already cost under a quarter
  at 4b2d922. Both shrank, and the store's new index on every replica raised the ratio again.
- Clearing the table of changed rows by replacing its arrays looked free. It grew again after each
  checkpoint, which was 0.3% of all allocation.
- Two rule-removal patches still applied after the rewrite but no longer compiled. Only a run showed it.
