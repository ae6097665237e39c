# A hot shard that could not catch up

## Problem

Sixty machines held 40,000 saves/s, and survived the kill of the viral counter's leader. Then that node restarted, leadership
returned to its cold JVM, and a fifth of all saves failed **until the load stopped**, five minutes later. Nothing was lost. The
simulation could not show this: it has no CPU cost, and each cause below is a cost that grows with the backlog.

## Five runs

Each fix was followed by a cold start of the viral shard's nodes under the full load, on the same machines. One run each.

| Profile of the viral counter's leader | Fix | Failed saves afterward |
|---|---|---|
| 99% of the loop in one method: each read scanned 79,000 intents, since none blocked its old snapshot | Above eight intents a read joins the key's queue, which scans once per turn. Totals are prefix sums with a binary search | Still about 20% |
| 48,000 reads and 33,000 repeated validations a second, and a new leader every 5 s. Each node resent its whole backlog to each new leader, which then missed its heartbeats | `CallBacklog`: a fixed trickle, plus two calls per prompt reply | 2%, rising to 15% |
| The store's threads took 1.5 cores to add up deltas, for reads older than the 100 ms kept in memory | Keep 10 s of deltas | 3 to 15% |
| The same. Guess: the backlog delivered only old snapshots, and the key was evicted between turns | Newest first; 15 s of deltas; a hot counter stays cached | 2 to 13% |
| The same. A read of the counter **and** a note of the same shard went to the store as a whole, where old intents had blocked folds for tens of thousands of deltas | Counters come from memory, and only the other keys from the store | None after 30 s, apart from short bursts |

The third and fourth fixes treated the wrong reads: the ones that mattered were about 400 a second. They stay, since a delayed read
of the counter alone would take the same path, but their gain was not measured. Looking at which requests reached the store
would have saved two runs.

## What is left

- Leadership still returns to a JVM that has not compiled the leader's code. That cost a gap of 6.1 s and 32,703 saves, far more
  than the kill itself. Returning a hot shard later would not help, as a follower never runs that code. Leaving it where it is, or a
  training load at start, might.
- The store still adds up every unfolded delta for a read that is older than the leader's memory.
- At 1,000 nodes, each node learns of each new leader by its own timeout. New leaders could travel with the cluster map.
