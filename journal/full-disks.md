# Full disks

## Problem

Nodes halted at their first failed write, with no refusal before it. They could not start again, so nothing could be deleted.

## Options

The last was built first, and the third [later](#one-full-disk).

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

## One full disk

Refusing by the worst voter made one disk an outage of all its shards ([H840](bugs/H840-one-full-disk-stops-writes.md)). The objection to continuing without it was that disks of one size fill together. That holds only if the others are nearly full too.

| Option | Verdict |
|---|---|
| Refuse by the majority's worst disk | Not built. With equal disks, the one that is half a reserve ahead would miss the deletes, and need snapshots |
| Ignore a full voter while the others have a minute left | Not built. It needs no new field, but the time depends on the write rate, so a burst would bring the refusals back |
| Ignore it while a majority has two reserves available | Built. Disks that fill together behave as before |

Continuing had five consequences, all found by reading:

| Consequence | Rule |
|---|---|
| An exhausted follower took every record below 4 KiB, since its shard refused writes. Small saves would now fill it | While the shard continues, every data entry counts against the allowance, and as at least one block |
| The leader would resend 4 MiB of dropped entries after each heartbeat | One message every 2 s |
| A disk with no time left would expire every lagging feed and fail every backup, for as long as it stays full | Once it is below its reserve and ignored, it limits no history. On its way there, it still does |
| The follower answers heartbeats, so the leader kept its log for it up to the size limit | It retains the log no longer than a dead node |
| A follower that is full of its own data never receives the deletes | The snapshot that follows the truncation erases its rows first. An offer holds one of the sender's four transfers for 30 s, so it is repeated only every 5 minutes while the disk stays exhausted |

Erasing only if the snapshot is smaller than the replica would keep the outdated copy on a disk that another program has filled. No replica knows its size without reading all its rows, so that was not built.

## Not covered

- Another program that takes the rest of the reserve stops the node until space returns ([X841](bugs/X841-node-halts-on-a-full-disk.md)).
- Each loop's store assumes that all free space is its own. A compaction that never fits waits for an operator to add space.
- The scenario ran only on RAM disks of 512 MiB.
