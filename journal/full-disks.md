# Full disks

## Problem

Nodes halted at their first failed write, with no refusal before it. They could not start again, so nothing could be deleted.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| A ballast file that an operator deletes after the halt | Every node still halts, and needs a person |
| Only leaders refuse, by their own disks | A follower whose disk is smaller or shared fills up first |
| A full follower stops appending, and the other two continue | Keeps saves going while one disk is full. But that follower then misses the deletes that would free it, and disks of one size fill together |
| Each voter reports its state, and the leader refuses by the worst | One full disk stops the new data of its shards. Stopping that node resumes them, since only current reports count |

The state rides on the replica reports, and a change is sent at once. A save pays one field read on its home and on each participant.
The log measures the disk once a second. Within eight reserves of full, the loop measures it every tick: the scenario's writers take a 51 MiB reserve in about a second.

A fixed tenth would refuse all writes on a laptop with 90 GB free of 1 TB, so the reserve falls to 2%. The sizes were not tuned.

## What the scenario showed

`faults scenario full-disk`: three nodes on 512 MiB each, with a reserve of 51 MiB.

| Guess | What happened |
|---|---|
| Refusing at the reserve leaves the reserve | With values of 64 KiB, 8 to 11% stayed free. With 200 bytes, 4%: the flush and the compactions that follow the last write need space |
| Deletes free space | First they take it. Deleting values of 200 bytes took a node from 12% to below 2.5% in 20 s. Without a second threshold that refuses deletes too, it would have filled up. The space came back 67 s later |
| An eighth of the reserve is enough hysteresis | The state changed about once a second, as segments were allocated and freed. It is now a quarter |
| The blob collector can subtract the reserve from its space | It then copied more at every size, and `BlobCollectorTest` found a jump at 2.2 times the live bytes. The limit now falls to zero steeply, just above the reserve |

RocksDB compacted that mass deletion by itself. A deletion of a tenth stays in level 0 until eleven more flushes follow, and a full node has few.
So `CompactionSpace` lowers the table's TTL and its level 0 trigger while space is short and over 2% of the rows are deletions. Unlike `compactRange`, that blocks no thread.

**The first version with that halted all three nodes.** A minute after 1.4 million deletes, the garbage collectors of 60 groups wrote their deletion markers
at once, into the last 12 to 25 MiB, beside a compaction. Three changes followed, which were not measured apart:

- Deletes stop at half of the reserve, not at a quarter.
- While the reserve is in use, a group's collector takes one step in 2 s, not in 5 ms.
- A compaction whose input does not fit waits. `SstFileManager`'s limit would also fail a flush, so it is set out of reach, and its compaction buffer does the limiting.

**That guard then stopped all progress, three times:**

| Run | Cause | Change |
|---|---|---|
| One node stayed 94% full | The space for compactions was measured at each flush, and a full node stops flushing | It is measured every second |
| All stayed 94% full | Fast writes had left 35 files in level 0 and 59 in the base level, more than the reserve | The next compaction counts as used space |
| One fell to 8.5 MiB, before it recovered | The collectors kept adding markers to the compaction that did not fit | They wait while less than a quarter of the reserve would remain beside it |

With all of these, the values of 200 bytes were deleted and their space freed in 146 s.

## Not covered

- Another program that takes the rest of the reserve still halts the node.
- Each loop's store assumes that all free space is its own. A compaction that never fits waits for an operator to add space.
- The scenario ran only on RAM disks of 512 MiB.
