# Range deletion

## Problem

Erasing an account took 13 commits and a 25 MB download, since each key had to be listed and then deleted, at most 10,000 in a transaction. Readers saw the account half erased.

## Options

| Option | Verdict |
|---|---|
| The validation lists the keys, and the commit carries their tombstones | Simple, but the commit's time and its log entry grow with the range |
| Range tombstones in the store | Reads, the record index, garbage collection, digests and snapshots would all need a second kind of tombstone for good |
| The range stays claimed until its tombstones are written | No masking, but every read in a large range would wait for seconds |
| Pending ranges that mask keys until ordinary tombstones exist | Chosen |

## Where the first design was changed

- **The store holds the pending ranges,** as an immutable list that each load captures. No read path of the leader passes them, so a new caller cannot forget to. Only a hot counter's totals are outside the store.
- **A validation does not wait for the expansion of its key.** The design expanded the key and started over. A leader's proposals commit in order, so proposing the tombstone and changing the key's state in memory is enough.
- **A range check conflicts only if a key was really deleted.** The design made it conflict with any overlapping pending range. That conflict can name no key, and the history checker would call it false. The search treats a masked key as a write, and is repeated if a range commits meanwhile.
- **A range intent also claims the key at which the range starts.** A read waits in that key's queue, so pushing, stale snapshots and settlement needed no second implementation.
- **A shard holds 256 ranges, not 1,024.** Each key of a request is compared with each of them, without an interval tree. With no range, that is one test for an empty list.

## A trap

A counter is folded when it leaves the leader's memory. For a masked counter, that fold could follow the tombstone in the log. If the tombstone's timestamp is already below the horizon, collection can remove it before the fold is applied, and the counter would return. So a masked counter is not folded. Reading found this; no seed has.

The simulation expands one key in each batch, so that leader changes and validations fall between batches.
