# Work that was quadratic in a request's steps

## Problem

A review committed 10,000 puts beside transactions of 10,000 overlapping `check_range` steps, and saw
event loops stall for 10 to 88 s. Each range was compared with each key in three places: the ranges of
a validation with the claimed keys, its keys with the claimed ranges, and each committed write with the
running checks. A match also allocated a list element or a conflict. Reading the other paths at the
limits found four more.

| Path | Was | Is |
|---|---|---|
| Ranges against keys | ranges × keys | One search for each element of the smaller side |
| Releasing a claim with ranges | A pass over the ranges of all claims | One removal |
| Staging step by step | A scan and a copy of the record for each step | A sorted set |
| Splitting and merging a read | keys × shards | One pass, with a linked list of indexes for each shard |
| Merging counters from memory into a stored result | An insertion into an array for each | One pass |

Bytes allocated per step in `LargeRequestTest`, the fake network and log included:

| Workload | Steps | 0.2.0 | Now |
|---|---|---|---|
| Puts beside overlapping range checks | 500 | 270,080 | 5,638 |
| | 3,000 | 1,308,286 | 6,145 |
| Staging step by step, and the commit | 500 | 53,826 | 31,676 |
| | 10,000 | 449,976 | 31,156 |

On three real nodes, six runs of the review's script with three checking transactions stalled a loop
for at most 189 ms. That machine was shared, so the figure shows only the order of magnitude. The last
two paths were not measured.

## Options for the ranges

Only the last was built.

| Option | Verdict |
|---|---|
| Drop duplicate ranges | Fixes the script, but not distinct ranges or snapshots |
| Keep all claimed keys sorted | Every save would pay for a tree insertion, although few transactions check a range |
| One index of all claims' ranges | Finding every prefix of a key takes up to 4,096 searches, and removal needs reference counts |
| For each transaction, disjoint intervals in Guava's `TreeRangeMap` | Chosen |

Ranges are inserted from the newest snapshot to the oldest, so each interval keeps the strictest check.
A range that is wholly replaced needs no load and no intent. Written keys are sorted only while the shard
has a range claim or a running check, so other saves do no more work. A multi-shard read allocates two
more arrays of one integer per key.

## Still more than n log n

- A validation with ranges, like a scan, makes one pass over the shard's keys in use. That is linear in the shard's state.
- A validation starts over after each wait. It waits for its youngest blocker, so it rarely waits often, but nothing bounds the count.
- Nested ranges whose inner snapshots are older each scan the store. That happens outside the loop.
- The clients' step buffers scan their ranges for each put that has no read, and a key's steps for each use of that key.
