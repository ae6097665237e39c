# Feeds at their limits

Three independent testers, all models, attacked the [feed cache and the larger pages](change-feed.md#at-the-peak-rate) before their release, and an accepted loss under a feed. This file has the decisions behind the fixes.

## One expiry for all shards

Each shard expired a feed by itself. One expired shard makes the feed useless, but the others kept its changes for up to a day ([P511](bugs/P511-expired-feed-retains-data.md)). A shard that had lost the feed's creation had nothing to expire ([W401](bugs/W401-accepted-loss-hides-feed-gap.md)).

| Option | Verdict |
|---|---|
| The node that sees the state `EXPIRED` expires the other shards | A dead consumer sends no request, and that is the usual cause |
| Each shard with a lagging feed asks all others | Quadratic in the shards, for as long as a consumer is behind |
| Each expired shard tells all others | Quadratic once per term, since all of them soon are expired |
| Store the expiry in the cluster map | The metadata group would have to know the feeds and their deletions |
| A recovered shard tells the others before it serves | Two recovering shards would wait for each other |
| **Each shard tells shard 0, which tells all** | Chosen. Linear, and two sweeps late. Without shard 0, each shard still has its own limits |

**Which feed of that name?** The shards' start timestamps differ, and a repeated creation changes `observed_timestamp`, so neither identifies a feed. The call instead has an oracle timestamp at which the sender still had the expired feed, proven by a confirmation of leadership after it. No creation succeeds while one shard has the expired feed, so the next one starts above that timestamp. This needs no stored field, and so works at cluster version 1. Release 0.8.0 takes the call for a listing, and the sender repeats it until the reply shows the expiry.

**A loss** needs one stored timestamp, from cluster version 2 on, since the sender cannot name the feeds that it has lost. The calls take up to two sweeps, and a consumer can repeat its creation sooner. So each reply has the shard's timestamp, and the node refuses a feed that starts below any of them.

At version 1, and after a return to old disks, no such timestamp exists. There, a read refuses an acknowledged position below the highest start. What remains is a consumer without a snapshot that has acknowledged nothing, passes no position, and repeats the creation: it starts at the new `start_timestamp`, which that creation returns.

## Memory

The cache's pages skipped the store, and with it the only charge that could refuse.

| Option | Verdict |
|---|---|
| Remove the cache | It took the consumers' lag at the peak rate from 16.7 s to 2.9 s or less |
| Charge `size_bytes` before a page is built | Refuses the polls of an idle feed like full pages |
| Charge the size in the rows' headers | Each of 64 parts would be charged for a whole transaction |
| Try the charge again after the values are loaded | The load's charge still counts then, so an idle node with a small heap might refuse a legal transaction for ever. Not built |
| **Bound a cached row, and charge what the decoder holds** | Chosen. A row of up to 256 KiB bounds what one call copies before its charge |

The decoder now copies each value, because a view retained the other parts' values without a charge. The costs are that copy, and store reads for the pages up to each row above 256 KiB. The run at the peak rate was not repeated.

## Page sizes

A fixed size is wrong for some link: 4 MiB need 3.4 Mbit/s within the default timeout, and the 1 MiB of release 0.8.0 need 0.8 Mbit/s. So a return to 1 MiB would only have moved the limit. A reader now asks for a quarter after a failure, and for twice as much after a page that took at most a third of the timeout. A slow page never lowers the size, since a congested node delays each page by the same time, whatever its size.

One transaction is never divided, so a page [may outlast the timeout](bugs/H422-large-pages-stall-slow-consumer.md) while it arrives.

For the backup, an end timestamp in the read would have needed a new field, and a round trip for each part and file. It keeps the rest of the page instead, but only up to the durable timestamp: a return to old disks can remove later commits without expiring the feed.

## Leads that were not changed

- `BulkReadGate` delays a page while any leader is congested, also one outside its part. A snapshot then gets about 1 MiB/s, and a large one can exceed its maximum lag. The delay protects the saves, and `size_bytes` raises the rate fourfold. Not measured.
- A page that reuses a resolved timestamp is never `caught_up`. A consumer would spin only if a new leader resolved below a timestamp that its predecessor had reported. By reading, the floor prevents such an intent, so no test was found.
