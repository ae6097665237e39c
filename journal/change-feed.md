# Change feed

## Problem

A search index needed a hand-made outbox: a log that every writer appends to. It missed the writers that did not know of it, such as `import` and the commands. A backup could only return to its snapshot, which was usually the last night. Both need one thing: every commit, once, in order, from a position that can be stored.

## Where the changes come from

| Option | Why not |
|---|---|
| The Raft log | A replica that installs a snapshot lacks it, and compaction would have to wait for consumers. Log indexes repeat after a recovery, and say nothing about commit order, since resolutions are lazy |
| A second copy of each write in a feed table | A note is 2 KiB of a save's 3.7 KB per replica, and the store goes to some length to write it once |
| Scanning the data for newer versions | Reads all keys for each page, and folds destroy a counter's deltas |
| **An index by commit timestamp, without values** | Chosen. One small row per transaction and shard. The feed holds the garbage collection horizon, so the values stay where they are |

The first plan had a new column family. The rows went into the metadata family instead: garbage lists already live there with the same first-in, first-out pattern, exports and deletions of a group cover it, and a cluster without feeds gets no fourth memtable. The digest skipped unreplicated metadata rows one by one without counting them, which would have made a slice unbounded behind a lagging feed. It now seeks past each such type.

## Who merges

The first plan merged the shards in each client. That is two implementations, leaves HTTP users with one request per shard, and puts the shard count into every position. The receiving node merges instead, which costs one more hop for the values. A position is then one timestamp and ID.

A stateless merge wastes work: everything above the slowest shard's end is thrown away, and read again for the next page. Two measures bound that.

- A read has two rounds. The first only asks for resolved timestamps, and the second loads up to the lowest. Shards without newer changes are left out of the second, so polling an idle cluster reads no store.
- For a consumer that is behind, the node remembers how many timestamps filled the last page, and asks for no more. This is only a hint in memory.

A shard includes a transaction above its size limit only if that is exactly at the start position. Otherwise 60 shards could each return 32 MiB for one page.

## The resolved timestamp

It must be below proposed commit records and aborts too. Those without home steps claim no key, so the claim table does not show them. Tracking them would put work on the save path. The leader instead proposes a read ceiling and waits for it: everything earlier is then applied, and later leaders commit above it. With no proposal pending it only confirms its leadership, so an idle cluster writes nothing for a poll.

## Smaller decisions

- **The start is not stored by a second round.** Each shard starts above what it has seen, and the feed's start is the maximum. A repeated creation returns the same value, and any mix of interrupted creations and deletions can only give `FEED_EXPIRED`.
- **Every shard stores every part's position.** Storing only its own parts would save acknowledgments, but tie the state to the shard's slots.
- **The snapshot is the first pages of the feed,** not a separate pin. There is no second lifetime to renew, and no way to join the two wrongly.
- **Acknowledging needs the write right.** A read token could otherwise release the history of another consumer, such as the backup.
- **The maximum lag has a grace of 30 s on the leader's own clock.** Timestamps jump over a downtime, so a cluster that was off for an hour would have expired the feed of a consumer that had missed nothing.
- **No long polling.** A waiting request would hold admission credits, and count as late. Clients pause for 100 ms instead.

## A wrong guess

The first version returned from a creation without a second round. An abort takes its timestamp from its shard's floor, which can trail the highest start of all shards, so an abort just after the creation could fall below the feed's start. 650 seeds missed that; seed 209 showed it after an unrelated change of timing. The creation now ends with a round that raises every floor.

## Cost

Without an active feed, applying a commit tests one flag, and a garbage collection pass makes one more seek. That was not measured by itself.

The cost of an active feed is not established. Three nodes with 12 shards took 2,000 saves/s and 4,000 reads/s for 25 s, on a 32-core machine with a load average near 100. The server CPU per save was, in the order of the runs:

| Run | µs |
|---|---|
| No feed | 710 |
| A feed without a consumer | 765 |
| No feed | 930 |
| A feed without a consumer | 795 |
| A continuous backup, during its full backup | 1,117 |
| A continuous backup | 646 |

The noise exceeds any difference, and the runs with a feed ended before any change row was collected. The goal of at most 10% at 40,000 saves/s needs a quiet machine. If it is missed, the first thing to try is one row per log entry instead of one per transaction.

## At the peak rate

One run each at `148bce4c`, on an idle 32-core machine at an offered 40,000 saves/s: `tools/benchmark/feeds --ram-disk --warm-up-seconds 20 --phase-seconds 15`, and the same with `--standby --cores 5`. **Every target is missed.**

| Phase | Committed saves/s | Commit p99 | CPU per save, µs |
|---|---:|---|---:|
| Consumers | 24,804 | Over 1% failed | 512 |
| Continuous backup | 22,711 | Over 1% failed | 740 |
| Standby | 28,900 | Over 1% failed | 411 |

The lag's p99 was 51 s. The backup copied no record in its first 14 s. The promoted standby committed after 4.6 s, and lacked 62 s of commits.

The first run exited with an error and was not verified. Its phases' windows look shifted: the line without a feed had the lag figures and an implausible 96 µs per save, and the last phase lay beyond the timelines.
So repair the tool's windows before profiling. The cause of the misses is unknown.
