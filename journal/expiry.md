# Expiry

## Problem

Trash and sessions needed a job of the application that listed and deleted old values.

## Who deletes

| Option | Verdict |
|---|---|
| Reads hide a value after its time | Not serializable. A check validates at 90, the value expires at 100, a reader sees it absent at 105, and the check commits at 110 |
| Each replica drops the value by its own clock | Replicas diverge, and feeds and watches see nothing |
| The leader commits a conditional delete | Chosen. It goes through the node's gateway like a client's commit, so admission, conditions, feeds and watches need no rule |

## How a write finds the index row that it replaces

The index is ordered by time and holds key names. A row that outlived its value would keep a deleted name for up to ten years.

| Option | Verdict |
|---|---|
| Leave stale rows, and clean them in a daily pass | A session that is renewed on each request leaves a row each time |
| A second row by key, which every put deletes blindly | Costs each save a deletion marker |
| A bit of the commit timestamp marks a TTL, and only then a write loads the time | Halves the offsets of a timestamp again, and older versions have random bits |
| The value's row key ends with `expires_at` | Chosen. A head load, a scan and a digest get it with the key, and other values are unchanged |

An entry of the record index has no free word. A larger entry would cost every key 8 bytes, so a value with a TTL stores its time where others store their content, and is read from the store. If such values turn out to be read often, that is the thing to change.

## Details

- A replica keeps a lower bound of the index in memory. A shard without TTLs loads it once.
- A steady trickle of expiries commits once a second for each shard, since each commit stores an outcome.
- An expiry's ID has fixed bits in place of the random ones. The history checker and a feed's consumer can tell it from a client's transaction.
- The checker does not know when an expiry committed. For each value it keeps the interval of possible timestamps, which starts at `expires_at`, and narrows it by every read and feed page.
