# Online shard splits

## Problem

The shard count was fixed at creation, and it caps the number of machines that can lead. Changing it took a backup and a restore with all writers stopped.
[Shards keep their own Raft logs](group-cost.md), so a split creates a group.

**Splits are built, but not released.** [What remains](#what-remains) lists the gate and the open work.

## Numbers and slots

A slot belongs to shard `slot % shard count`, as before, so old clients route correctly. A doubling from m gives each *parent* r a new shard r + m on the same nodes.
That shard is *pending* until its parent hands over; `ClusterMap.split` lists those. A shard's *split count* d gives its slots: modulus `initial count << d`, and its own number as the remainder.

The metadata group keeps its number, which is the initial shard count. From there on, shard s is group s + 1. The transaction module, the API and the status use shard numbers;
frames, Raft, the store, loss terms and `ReplicaStatus` use group numbers. `ShardMap.getGroup` converts.

## The copy

| Option | Why not, or why |
|---|---|
| Split in place | Keys begin with the group, and a slot's rows are not contiguous. A group would also have to start inside another's log |
| The new shard mirrors the parent's state machine: an export, and then the parent's entries | The first design. Each feature needs a filter for its effects, the log must be retained for the whole export, evicted intents need loads, and state rows must be installed amid entries |
| **Copy rows, and copy again those that change** | Chosen. It knows only the keys of rows, so feeds, trims, expiry, range deletions and garbage lists need no code of their own. It holds no storage snapshot and no log |

`SlotCopy` scans the parent's store on its leader, and listens to the loop's write batches. Each chunk reads one snapshot: first the changed keys, as rows or deletions, and then more of the scan.
Garbage collection is just another writer. Once the scan has ended and no changed key is left, the chunks so far equal that snapshot. Over 16 MiB of unread keys restart the copy.

`SplitSource` sends one chunk at a time, at the move rate, and `SplitTarget` proposes it. A chunk applies only if it is the next of the newest copy; copies are ordered by the parent's term.
A new parent leader begins a new copy, and the new shard first deletes its rows through its own log. That keeps group numbers fixed, where the first design allocated another group per attempt.
A range deletion would have removed the checkpoint too.

| Row | In the new shard |
|---|---|
| Versions, final records, the expiry and abort indexes | Those of its slots |
| Garbage and tombstone lists | Filtered by slot, with the group rewritten inside |
| Staged steps and change rows | All. A staged intent does not list its key, and ends with its transaction. A feed filters by the shard's slots |
| State rows | All but the unresolved commits, in the last chunk. Both halves then drop the `OPEN` records and pending ranges of the other |
| The final record filter | Rebuilt from the copied IDs |

A new type of metadata row is copied whole by default. If it belongs to a slot, add it to `GroupKeys.getSlot`.

## The handover

1. The parent waits for a comparison pass of its voters, as a move does, since one replica's rows become those of three. It does not copy while its leader has a lost value.
2. **Drain.** It redirects validations, and settles all of its intents as the oldest writer. An intent never moves.
3. **Freeze.** It holds its proposals, waits for its entries to apply, writes a checkpoint, and sends the last rows with the state rows. Reads continue.
4. On the answer it discards the held proposals, and proposes `hand_over` as the next entry. After 120 ms without that, it releases them and retries later. The timeout doubles after every third failure.
5. Applying `hand_over` replaces the leader object, as a restore does. Every leader then repeats `activate` until the new shard confirms it, and records that.
6. The new shard loads the state rows, and starts like any leader, with a floor above the copied read ceiling. It reports to the metadata group.
7. After the next checkpoint, each parent replica deletes the moved rows at 6 MiB/s at most. Digests, pages and index loads skip them from `hand_over` on.

The first design replicated the freeze, and needed `unfreeze` and a rule for late acknowledgments. None is needed: `hand_over` either directly follows the copied index, or never commits.
A read during the freeze is safe for the same reason as one before a change of leader.

**Wrong guess: that the copy needs no rule for crashes.** A replay can write a copied row again after its garbage list was collected, which would bring back a deleted value.
So the new shard collects nothing until a checkpoint has its activation.

## Routing

The first design checked the slot of each key, on arrival and after every wait. A staged step has no key in a validation, so that cannot work.
Instead, each call's header has the split count for which it was routed, in two bytes that the group number gave up. A shard with another count answers with its own, and the caller's loop updates its `ShardMap` at once.
The leader object's slots never change, so one check on arrival suffices. A leader serves only once its loop's map has its split.

| Caller | After a split |
|---|---|
| A forwarded request | Goes to the new owner, in doubt |
| A commit | Starts again, and groups its steps anew |
| A staging request | Sends that batch again, regrouped |
| A read, a feed request, an inspection | Starts again |
| A watch | Polls the new owner, and repeats its read |
| Settlement, watermarks, resolutions | Go to the same shard |

The high byte of an attempt's sequence number is its home's split count. That names the shard that settles the intent, and orders attempts across the split, without a change of format.

A maintenance request names a shard count with its shard, and so a set of slots. The gateway sends it to every owner, and merges their pages at the lowest cursor.
A parent serves the slots of its pending shard, under a pin of their own. So a backup may begin before or during a split, and delays none. A feed's snapshot always follows the initial shard count, and is merged in the same way.
After a split, a request without a count is refused, since its sender may have counted either way.

## Tests

| What | Command |
|---|---|
| Each rule, with 33 mutants | `tools/mutations/run split-`; `SplitHandoverTest`, `SplitReadersTest`, `SplitTableTest`, `SlotCopyTest`, `SplitPlannerTest`, `SplitSimulationTest` |
| Two doublings in each random seed | `bin/cedartx simulate --splits --seeds 1..20000` |
| Real processes | `tools/benchmark/split RATE [--kills]` |

A seed with splits extends its faults by up to 12 s while the splits run. It then resends 20 old commits, and waits until no replica has a moved row. Its faults and checks are otherwise those of any seed.

### Results

The machine had a load of 50 to 130 on 32 cores during all real runs, so their times say little.

| Run | Result |
|---|---|
| Random seeds with splits | About 2,000 have run, on changing code. The findings are below; their seeds have not all been repeated |
| Simulation, 1 to 4 shards, 1,000 saves/s, no fault | No request failed. The slowest save took 20 and 29 ms, and the median 5 and 7 ms |
| Three processes, 60 to 240 shards, 2,000 saves/s and the random profile | 59 s and 142 s. No save failed, and the history of 1.6 million calls was valid. The longest gap on a shard was 497 ms, at a commit p99 of 316 ms. One node cancelled 40 of 95 handovers |
| The same at 1,000 saves/s, with 16 kills during the first doubling, and a backup | 405 s and 125 s. The history of 1.9 million calls was valid. 741 saves failed, nearly all refused as overloaded, and none after the kills had ended |
| Then a fourth node joined | Within 90 s, each node led 60 shards. The backup of 120 shards was restored into 60, and its content was not compared |

### What the seeds found

None of these was an error of the split.

| Finding | Resolution |
|---|---|
| With a store backlog of 500 bytes, a split never ended under load | Such a store applies about 25 KB/s, and followers lagged by minutes, as in [group-cost.md](group-cost.md#a-credit-for-bursts). Those seeds stop the load when the faults end. **A split needs spare capacity** |
| A feed of 20 shards never met a timeout of 300 ms at 100 frames a second | The feed has a client with the default timeout in these seeds |
| With 3 KB in flight per follower, nine copies in turn took over two minutes under load | The timeout applies to each change of the map |
| The checker confused two scans at one snapshot that reached one cursor, only one with `changed_since` | That field is part of a cursor's identity |
| The checker expected no trim where the removed entry's transaction was unresolved | It skips the trims of such logs |
| The checker expected conflicts in an abort that was first seen after a clock jump | It accepts that after an hour of timestamps, if a condition could have failed |

Review found one error: a fence or restore that closed the proposal queue during a freeze left it held forever.

## What remains

The gate is in two places. `AdminService.changeMembership` refuses the command unless the node has `-Dcedartx.unreleasedSplits=true`, and `SplitCommand` is hidden. No user doc mentions splits.

| Before the release | State |
|---|---|
| 20,000 seeds with splits | See [Results](#results). A seed costs about 2 s of CPU. Then give some of `SimulationTest`'s seeds splits, and remove the four events of splits from its exemptions |
| No pause over 200 ms on real processes at 60% of capacity | Not measured on an idle machine. Run `tools/benchmark/split`, and read "Longest gap". `SplitSource.HANDOVER_TIMEOUT_MILLIS` bounds only the drain and the freeze, and grows after failures |
| The parents' disk space returns | The seeds check that the rows are deleted. The blob collector tolerates 1.5 bytes of garbage per live byte, and a split makes only 0.5, so a loop expires all of its blob files once its deletions and the doubling have ended. **That has not been measured,** and a restart in between leaves the files to their regular expiry |
| Numbers in messages | `status` and the "shards" of `cluster recover` are shard numbers. Messages and labels that say "group" have s + 1 for a new shard s, which the docs must explain |
| Continuous backup, a standby's source, a restore into a split cluster, the TypeScript client, a client of 0.7.0 | Not run across a split |
| `status` during a split | Shows pending shards as serving, and no progress |
| Docs | A section in membership.md, the rules in protocol.md, `--splits` in simulation.md, `split` in cli.md, the changelog, and each sentence that calls the shard count fixed |

| Known limit | Detail |
|---|---|
| A new shard accepts a data loss that includes its last chunk or its activation | It stays pending, and its slots are unavailable. A parent that loses its handover repeats it |
| A founder of a new shard is destroyed before the group's first election | The group needs `trust-disk`, as a new cluster would. The command therefore requires all nodes to be up |
| A parent has a lost value, over 16 MiB of staging state, a running move, or a restore | Its split waits, and nothing says why. Only the command, not the node, refuses a standby |
| A parent's leader changes | Its copy starts again. Only the map's planner leaves a splitting shard alone; the leader balancer does not |
| A split cannot be cancelled or paused | `--max-moves 0` still lets one copy run |
| A round of copies took about 3 s for shards of 3 MB | Probably the comparison pass, which yields to saves. Not profiled |
