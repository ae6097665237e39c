# Cursors name a position that cannot move, and their request

## A counter vanished from a backup

A page's cursor was the key of the next row. If that row was a counter's newest delta, a fold wrote a base row that sorts before it, and garbage collection deleted the deltas. The next page started after the counter. The pin does not prevent this, since the fold preserves every read at the snapshot.

Keeping a RocksDB snapshot open between pages would tie a backup to one replica. Resuming at the start of the next key can loop: a small page spends its budget on a row above the snapshot, and returns the same cursor. The cursor is now the next key's bound at the snapshot. Only a log continues at a row, because its entries are never rewritten.

| Other cursor | Why it is stable |
|---|---|
| Scan | It holds an item and the snapshot, and fails once that has expired |
| Log | It holds an entry's key. At a later snapshot it ends if the log was cleared, also after the tombstone is gone |
| Outcome page | It holds an ID, and final records never move |
| Raft snapshot | One iterator on one RocksDB snapshot, never resumed on another replica (by reading) |

`CursorTest` takes the cursor after every row, and resumes each after a fold, a collection, a clearing write and a change of leader. At 0.1.0, only the record pages failed.

## A foreign cursor skipped rows

A scan accepted another partition's cursor, and a log read another key's. Embedding the partition and prefix could exceed the 8 KiB that released clients permit for a cursor. An 8-byte checksum over the position and the request's scope also detects truncation. It is no signature: a forged position selects only rows that the request could read anyway.
