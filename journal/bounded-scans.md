# Scans with bounds, in both directions

## Problem

Listing a user's newest notes needed an index of inverted client timestamps, which cost two more steps per save. A cursor expired with its snapshot, so a user who paused for a minute started at page one. Erasing 12,000 notes downloaded 25 MB only to learn their keys.

## Reverse scans

A key's versions sort newest first, so a backward step reaches its oldest row first.

| Option | Verdict |
|---|---|
| Step back through all versions | Visits every delta of a counter and every entry of a log |
| Seek the previous key, then seek forward to its version | Two seeks per key, where a forward scan takes one step |
| Step back over up to three rows, and seek only past longer keys | Chosen. Most values have one row. The cursor has left that row by the time it is known to be the newest, so a point lookup reads the value |

The write buffer's skip list has no backward links, so each backward step in it is a search. Links would enlarge the index for every write of every save.

## Range claims

The index of claimed ranges relied on their being prefixes: it searched again for each common prefix of the key. That cannot find arbitrary intervals, and was quadratic for ranges that diverge from one long key ([H100](bugs/H100-diverging-ranges-stall-leader.md)). Guava's `RangeMap` holds only disjoint intervals, so each new range would rewrite every interval that it covers. Neither Guava nor Agrona has an interval tree, so `IntervalTree` is a small treap. Its priorities are hashes of a counter, which keeps simulations reproducible.

## Expired cursors

Moving to a new snapshot automatically would silently break the promise that a listing is consistent. Leaving it to `start` makes each caller append a zero character to the last item, and fails for empty pages. `fresh_snapshot` keeps the cursor's position and drops its snapshot.

## Limited scans in transactions

The condition runs from the starting bound to the last returned item. Checking only between the returned items would miss an insert before the first, and checking the whole range would conflict with writes that cannot change the result. The client fetches extra records for the keys that its own steps may have deleted.
