# Key names in outcomes

**Problem.** Outcomes are kept forever. A conflict lists its keys, and the message of a wrong kind or an overflow names one.
So `note/user@example.com` outlived the deletion of that account, in the store and in every later backup.
Both tests of `AbortDetailsTest` fail at 4b2d922.

| Option | Why not, or why |
|---|---|
| Never store the details | A client whose reply was lost resends, and needs the conflict to merge two edits |
| Hide them when they are read | They stay on the disk |
| Scan all outcomes periodically | The cost grows without bound: 40,000 saves/s are 3.5 billion outcomes a day |
| Keep the details in a row of their own, which garbage collection deletes | A second read for each abort, and stored outcomes and backups would still need a rewrite. That makes two mechanisms |
| **Index aborts by time, and let the leader replace each after an hour** | Chosen. A commit pays nothing, an abort with details pays one index row, and later one read and two writes |

The options were compared by reasoning; only the last was built.

The erasure is a replicated command, because the scrubber compares the outcomes of replicas byte for byte. Outcomes that predate
the index, in a store of format 3 or from a backup, are found by one scan per shard, whose cursor is replicated too. The scan
indexes them instead of erasing them, so a resend across an upgrade still gets its conflict.

One race needed a rule. The leader reads a record, a purge for retention deletes it, and the erasure would write it back. So an
erasure below the outcome horizon deletes the record instead.

An hour is six default transaction lifetimes. A backup taken within that hour holds the details, like any other data of its time.
