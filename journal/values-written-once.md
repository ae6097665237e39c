# Values are written once

## Problem

Each replica wrote a note twice, to its log and to a blob file: 17 to 19 KB per save, of which the notes
are 6.1 KB. The blob writer took 2.6% of all CPU, nearly all of it for new page-cache pages. The blob
table added a SHA-256 digest and several objects per blob.

## Options

Only the first was built; the others were rejected on paper.

| Option | Verdict |
|---|---|
| The store hard-links a segment as a blob file, with an index file beside it | Chosen. After a restart the log and the store know nothing of each other, and the collector, the scrubber and expiry work as before |
| The log keeps the file, and renames it at retirement | Both sides must agree on ownership at each start, and a lost log directory would cost the store |
| No index: the collector parses the segment's entries | Storage would depend on the command format, and an intent's entry does not hold its row's timestamp |
| The index follows the segment's last frame | The drain would have to wait for the log's writer |
| The index is rewritten or extended at each drain | A torn end of an index looks like a damaged one, and the collector would drop live blobs |

## Rules

- A row refers only to synced bytes. A follower often learns of an entry and its commit together, so it
  now applies only durable entries. A leader never waits, and copies the value if it must.
- A drain seals a segment for good. A later value from it, such as an old intent's, is copied. So are
  values from snapshots, stored staged steps and replay. That path already existed for the collector.
- A reference is made on the loop, and its row is written later by another thread. The collector must not
  see the file in between, or it finds no row and deletes it. Two counters enforce that.
- The last owner of a dead segment returns it as a spare, since a sync of a reused file costs
  [less than half](log-writer.md). A recovered segment is never reused, because it may have a second name.
- A deletion names its blob's location, which replaces the blob table. File numbers can recur after a
  restart, so a mark also holds a checksum of the row key.

## Result

Three nodes on three cores each, with four loops, on a busy machine. One process switched between the two
behaviours ([prototype](log-writer.md)). The figures are the bytes that the nodes dirtied per save, in phases of 4 or 5 s.

| Saves/s | Values copied | Values written once |
|---|---|---|
| 5,000 | 16.1, 16.9 KB | 12.2, 11.9 KB |
| 10,000 | Not measured | 9.7, 9.6 KB |

The rest above the entries' size is the partial page that each sync rewrites, so it falls with fewer
syncs. The gain in CPU was below the noise of these runs.

## What failed

In the first long run, the nodes dirtied 23 to 48 KB per save for 25 s after 105 s of load, and refused
saves. The disks grew by about the size of all live notes. No profile covers that interval; these causes
fit the figures, and were fixed together:

- The file system reserves most of its blocks, and those counted as used. So a disk that `df` showed 40% full
  counted as short of space, and the collector aimed for 80% live.
- A segment of 2 KiB notes is at most about 76% live, so every one was a victim. A node that is short
  of space now copies values at once.
- A pass did not count its own copies as live, and so never reached its goal.
- Each step allocated two new batches, and 5 ms pauses let each loop use most of a core.

A file is now cheap to collect at 10% live, not 20%, which by calculation halves the copies of that rule.

## Not yet shown

At most 10 KB per save, collection included, is unconfirmed. One run after those fixes had 12,000 saves/s,
200,000 notes and two loops, and verified. In phases of 15 s from 50 s of load on, it dirtied 8.7, 11.1,
10.0, 20.6, 21.8, 27.9, 28.8, 22.6 and 16.3 KB per save, and refused saves in the worst of them.

The excess is about all live notes plus all new ones, which is what a node that is short of space copies.
Other programs wrote heavily to that disk meanwhile, and it was nearly full near the end. But the free space was not
recorded, and the rise also begins when the first files become collectable. A run on an otherwise idle disk must decide.
