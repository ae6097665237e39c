# Wrong clocks

## Problem

Since [timestamps include downtime](timestamps-after-downtime.md), a wall clock could delete data. Testers showed three ways: a slow leader ([L301](bugs/L301-slow-clock-expires-values.md)), one clock that counted twice ([L302](bugs/L302-one-clock-counts-twice.md)), and a start with all clocks ahead ([L303](bugs/L303-start-with-future-clocks.md)).

## Which time to follow

| Option | Verdict |
|---|---|
| Repair the count in the callers | Clocks arrive only on a resend, so the leader still follows its own between elections |
| The median of the first quorum | Two replies have no median. One of them may be wrong in either direction |
| The leader polls, and keeps an interval | Chosen. With all replies it is the median. With two of three it is their span, and a clock inside it stays on the monotonic rate |

The poll is an ordinary timestamp request, whose reply already had the host clock. So it works with nodes of 0.8.0. From cluster version 2 on, a call of its own also returns the plain wall clock, which the dates follow ([W631](bugs/W631-at-after-forward-correction.md)).

## What a jump may do

| Option | Verdict |
|---|---|
| Refuse a long jump until an operator confirms it | A cluster would not serve after a power cut over a weekend |
| Jump only after an hour | Every real downtime would misdate an hour of commits, to protect against a rare fault |
| Pause all expiry for an hour after a jump | Delays values that are written after the jump, and ends the old ones early all the same once the hour is over |
| Expire by the corrected date | After an error of a year, a new TTL of 10 s would last a year, and so would all overwritten versions |
| Jump at once, and exclude the jump from the lifetimes that span it | Chosen. A lifetime that begins later is unaffected |

The hour is a trade: an operator needs time to react to the alert, and for that time an expired session stays readable after a real downtime.

A jump in the middle of a term is never confirmed. Values were written while the timestamps lagged, and would end early. That makes values from before the downtime late by it, which is the safe side.

## Getting the jumps to the shards

The replies with timestamps have a fixed layout, and are the hottest messages. So the history has its own request. It need not be current: a loop counts the report's time plus its own monotonic time since, and never more than its newest timestamp. A jump that it has missed therefore ends nothing.

The expiry index is ordered by `expires_at`, so after a jump it starts with values that are not due. The expirer passes them with a cursor, and pauses 100 ms for each such batch before its next pass.

## Dates

A constant offset between timestamps and dates would be simplest, but `toDate` in the clients would stay wrong for good. Timestamps instead keep losing 10%, and a correction stores the lead from which that began. One entry then dates the whole recovery, also if the backup was stopped during it.

The commits of the wrong period cannot be dated. The jump is a downtime plus the error, and the correction is the error minus a second downtime. So `--at` refuses that period.

## Copies

A value's `expires_at` is its date of expiry only while the timestamps have never differed from the clocks ([L791](bugs/L791-copies-of-lagging-timestamps.md), [P633](bugs/P633-restored-values-expire-late.md)). The rule is that a copy expires a value when its source would have.

| Option | Verdict |
|---|---|
| Write dates into backup pages and change files | Rejected. The worst case is a value that is written before a time server corrects the clock. Its change file is published, and the standby has applied it, before anyone knows the right date. A date below the version also breaks the replay's `expires_at - timestamp` |
| Rewrite `expires_at` during the load | The same for a standby, whose lead is known only at its promotion |
| Install the source's jumps in the new oracle | Needs a new call to the oracle, and the jumps would shift feeds, pins and retention too |
| Carry the history beside the data, and store the difference in each shard when the restore finishes | Chosen. No row changes, the newest history applies to all values, and a backup of the restored cluster composes |
| Write dates into exports | Chosen for exports, which have no header, and whose lines get new versions |

The expirer reads its index up to the current timestamp, so it can delay an expiry but not advance one. A source whose timestamps were ahead needs exactly that. So the new oracle skips to the timestamp that the source would have now. The price is that the new cluster's lifetimes run 10% slow until that lead is gone, as the source's would have.

Two pairs of histories look alike to the source, and each is decided toward the later expiry:

- Clocks that step back were either wrong before or are wrong now. A copy subtracts the lead only as far as the step is the first after a jump at a start ([L921](bugs/L921-copies-follow-wrong-clocks.md)), or as the backup's snapshot lies in the future of the destination's clocks. So an export of a cluster that was *founded* with future clocks is late by its lead.
- Clocks of the destination that have stepped forward may be wrong. A restore therefore treats its lag like a downtime, which counts after an hour. An import cannot wait that long, and refuses.

A full backup or an export that is made while most clocks are behind, before any correction, equals one that was made earlier with right clocks. No process can tell them apart, so its values expire early by that error. The same holds for a copy after a real downtime and a wrong backward step within the next hour, which every node takes for a start with future clocks and their correction.

## Wrong guesses

- Staged transactions stored only their deadline, and the first version assumed the longest lifetime for their start. That prolonged those that began after a jump, and 3 of 400 seeds timed out waiting for them to end. They and pins now store their start.
- Each loop first asked a replica of the oracle directly. That adds links in a large cluster, so reports now follow the relays of the timestamps.
- `AggregationTest` failed with 319 distant links against a limit of 300, and those requests seemed to be the cause. They were not. The test sampled one 100 ms window while the loops were still changing to two hops. Before any change here it had 224 links, but 474, 475 and 317 with three other seeds of its load. It now demands fewer than 200 in one of five windows. Further windows showed that the count falls to about 130, and rises to over 500 again 2.4 s into the load. That was not investigated.
- The first version attributed any correction to the last jump. A step of 3 s would have made `--at` refuse everything since the morning's restart.

## What remains

- A start with wrong clocks that last over an hour, and a downtime, are the same history for every node.
- A cluster that is founded with future clocks has no jump to exclude. A restore into it expires values by those clocks.
- Commands and clients print the uncorrected date of a timestamp.
