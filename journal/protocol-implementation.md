# Where the implementation departs from the modelled protocol

**Problem.** The protocol was designed and model-checked before any code existed. Writing it as an
asynchronous state machine, in which no step may wait for a disk, showed places where a simpler rule
is as safe. A model that did not write the code reviewed each departure, and each has a scripted
test ([rule-removal.md](rule-removal.md)).

| Design | Implementation | Why | Cost |
|---|---|---|---|
| A validated intent refers to its staged steps | It holds a copy | Followers apply effects without reading, and a reference would need a read of the staged body at apply. The sweeper then only has to check that the record is final | A staged note crosses the log twice. In `cedarleaf` that is 5% of saves |
| "First final record wins" is checked at apply | The home leader checks it before proposing | A check at apply is a store read on every replica for every save. A leader has applied all earlier terms and knows its own proposals, so its check is exact | Followers verify it only against the records that they hold in memory |
| A read may use a settle answer at once, except "already resolved" | Every reader waits until the resolving entry is applied | "Dead" and "already resolved" become one answer, so the home answers from memory and never reads an outcome from disk | One more round trip for a read that meets a committed, unresolved intent |
| A younger writer that meets an older live attempt ends its own | It waits | Ending it would spin against the same intent. Younger waits for older and older ends younger, so no wait is circular | None seen |
| An unreachable participant ends the attempt | The attempt stays live until someone whom it obstructs ends it | It needs no per-participant timeout, and a failover then costs no second validation on the healthy shards | A reader has to push it for up to 500 ms |
| A higher attempt overwrites the intent | It first drops the old one with an entry | One way to remove an intent instead of two | One round trip, only after an attempt was ended |
| Staging during a commit is refused | It waits, and then gets the outcome | The caller would have had to poll | None |
| Heartbeats and confirmations per pair of nodes | Per group, in the one frame that each pair exchanges per turn | The same packet count, with no second protocol | A few bytes per group |
| Intents are rows in the store | They are in memory, and reach the store only at checkpoints | An intent lives for milliseconds; writing and deleting it would add four rows to a save's four | Replay must be idempotent |

## Options considered for versions

| Option | Verdict |
|---|---|
| One row per version, newest first, with garbage collection | Chosen. Writes are blind, and any replica can serve an old snapshot |
| One row per key, with RocksDB snapshots as history | Fewest rows and no garbage collection, but history is lost at a restart or a snapshot install, and a counter's total needs a read before each write. Not built |
| RocksDB's user-defined timestamps or a compaction filter | Not reachable from Java without native code. Not built |

## Wrong guesses

- **A blocked read can list the intents that block it.** The estimate was a few hundred intents. After
  a stall, a hot counter had thousands of intents and 100,000 waiting reads, and the lists took 3 GB.
  The reads of one key now share a queue and one pass per turn.
- **A counter with no delta at or below a snapshot, but a base, is a counter at that snapshot.** The
  base can be a deletion. The simulation found the wrong read ([simulation.md](simulation.md)).
- **A refusal needs no leadership confirmation.** A deposed home answered `STEP_MISSING` for a
  transaction that its successor had committed.
- **The newest known tick is close enough to now for a deadline.** After an oracle outage, a lifetime
  of 10 s ended in 10 ms. The first staged step now fetches a tick.
- **The oracle's ceiling is enough to keep ticks increasing.** Not after an operator trusts an old
  disk of the metadata group. Tick requests now carry the highest timestamp that their sender knows.
  Until every shard leader has made one, which takes about a second, a snapshot can still be too old.
