# Simulating twins, damage and backups

## Problem

100,000 seeds passed while real processes lost acknowledged commits. Each loss needed something that no seed did:
two processes under one node ID, damage on several nodes at once, damage while a single node grows, or a backup.
The simulator had been built from the same assumptions as the system.

## Decisions

**A twin is a second machine behind the same host ID.** The network, its rules and the production code still address
node IDs. Each machine has the set of hosts that it reaches, and a packet that can reach both goes to a random one.
A host ID of its own would have changed every message rule and scripted test. A process may exit as superseded only if it
overlapped a twin, because a false supersession stops a real node for good. That check fired under two mutations below.

**Data loss has a budget per group, not per cluster.** The old budget allowed one damaged node, which excluded three
flipped bytes in three shards. Store damage is read off the disks and not recorded, because a damaged row can stay
latent, be overwritten, or return with an old disk. A corrupt log or a surviving twin counts until a later start has recovered.

**Every seventh seed has no budget.** Its losses are only the detectable ones. The run may end early only when a group
that exceeded its bound itself reports the loss; a group that serves gets every check. 159 of 300 such seeds ended early.
Their histories keep unresolved transactions, so the checker skips later reads of those keys.

**A backup is checked as a read.** Its records become one read of every key at its snapshot, so the history
checker needs no second model. The commands block on threads and files, so the simulator sends their requests itself;
pins, pages, cursors and loads are the production code.

## What did not work

| Attempt | Result | Change |
|---|---|---|
| One pause of up to 25 s at a random page | The known loss of a counter at a page boundary appeared in none of 1,300 seeds. It needs the cursor on a counter that is then folded with no newer add | After the pause, every earlier cursor is used again, and one backup follows the load: 4 of 300 |
| Unbounded flipped bits and damaged rows | `raft-lost-quorum` survived 300 seeds. One bit seldom makes a replica lost | A fault damages most replicas of one group, and may wipe their disks: 11 of 100 unbounded seeds |

## Failures without a mutation

The first 1,300 seeds had 12 failures, and the next 4,000 had one. Those examined had four causes. Two were in the simulator's expectations.

| Failure | Cause | Change |
|---|---|---|
| A backup never ended | Every node that its idle client knew had been replaced | Clients also list the spare nodes |
| A join or a move timed out | One of two voters was destroyed during growth | A node is destroyed only when every group has three voters |

The other two were at first also taken for that, and the checks were relaxed. With the strict checks restored,
8 of 5,300 seeds failed, and the system was at fault in all of them:

| Seeds | Failure | Cause | Fix |
|---|---|---|---|
| 5 | A node was not ready after two minutes | With 200-byte messages, a demoted voter stayed 300 to 3,600 entries behind the load, so its group tolerated no failure. The wrong guess was that admitting it would delay commits: two of three is no more than two of two | It returns to an even number of voters without catching up, and is not demoted again while it advances |
| 1 | No leader after a restart 30 s into an outage | The dead voter was not demoted. Any response restarted the 25 s, and that run's duplicates were up to 10 s late | A response that a newer one has overtaken does not count. The epoch now rises with each idle heartbeat, which orders those responses |
| 2 | A group stalled after a node's destruction, despite `trust-disk` | The destruction interrupted a snapshot install on another voter, and the command treated its erased store as data loss | That voter has its log and votes, and is trusted |

A delay of the voter's very last response still delays its demotion. Only an echoed send time would reveal that.

## Does it detect bugs?

One rule was removed at a time. Names are patches in `tools/mutations`; the others were temporary edits.

| Fault or check | Rule removed | Failing seeds | First |
|---|---|---|---|
| Twins | `raft-retire-before-admit` | 6 of 300 | 101 |
| Twins | `raft-recovering-acknowledgment` | 4 of 300 | 101 |
| Restart during an outage | No voter is demoted | 10 of 60 | 1 |
| Damaged store | A snapshot ends at a damaged row | 5 of 100 | 4 |
| Unbounded loss | `raft-lost-quorum` | 11 of 100 multiples of 7 | 14 |
| Unbounded loss | `founding-empty-replica` | 14 of 100 multiples of 7 | 14 |
| Unbounded loss | `repair-lost-mark` | 1 of 100 multiples of 7 | 616 |
| Growth | A sole replica ignores its loss once another node has joined | 5 of 50 multiples of 84 | 672 |
| Backup | Cursors name a row that a fold can replace (the real defect) | 4 of 300 | 86 |
| Backup | `transaction-backup-intents` | 2 of 200 | 15 |
| Restore | Fingerprints are not restored | 3 of 30 | 13 |
| Digests | Replicas store different retry delays in aborts | 8 of 10 | 1 |

Not detected in these small samples, and so covered only by their scripted tests:

| Patch | Seeds |
|---|---|
| `raft-concurrent-twins`, `repair-verified-snapshot` | 300 |
| `repair-log-outlives-store` | 200. No fault deletes only a store |
| `raft-committed-position-recheck`, `raft-committed-position-vote`, `raft-return-vacant-slot` | 100 multiples of 12 |

## The first 100,000 seeds

Seeds 1 to 100,008 ran at 5749829, and 27 failed. The 5,500 seeds of development had found none of these.

| Seeds | Finding | Fix |
|---|---|---|
| 94500 | **A lost commit.** One bit flipped in the last log frame of a one-node cluster. Recovery took it for a torn write, and served without that add | No test on the bytes can separate all damage from a torn write. An only voter now commits after a further frame is durable, which proves the earlier one complete |
| 43188, 62700 | A wiped node copied a stale map in which it was a group's only voter. It refused to start, and so never learned the current map | In a cluster of several nodes, such a replica starts as lost |
| 24 others | A voter was destroyed while another was installing a snapshot. `trust-disk` needed `--accept-data-loss` for an erased replica, and the simulated operator did not pass it | Such a replica has lost nothing, and is trusted without it. Passing the option would also have hidden replicas that are wrongly lost |

A review then found the last fix too weak: an interrupted install loses no entry, so `trust-disk` now accepts it without the
option, and the operator does not pass it ([test-review.md](test-review.md)).

Seeds 1 to 48,000 ran at a18053a, during the rewrite of the data path, and seed 7227 failed. A follower caught up at 64 entries/s
while the load wrote 230. The leader read one message's worth of entries from its log at a time; it now reads a whole window.

## The last three failures

At 42f2a19, three of seeds 1 to 100,000 failed. None had an anomaly.

| Seed | Finding | Change |
|---|---|---|
| 37200 | A corrupted log segment had become a blob file. The loss budget took the node for repaired and damaged the only other voter, so the group correctly refused service | In a run within the bound, a node with a corrupted blob file counts against the budget |
| 54973 | A snapshot was still advancing after two minutes: 256-byte chunks, 15 ms per disk operation, 14,000 commits | The wait for readiness continues while a snapshot advances in every second |
| 64792 | All three replicas were wiped between moves, and started with different voters. Each told only its own voters of the loss, so none reported `blocked_by_data_loss` | A lost replica answers the start notice of a node that is not among its voters |

The first fix (24df129) relaxed the simulator for all three: six minutes for every wait, and `lost` accepted in place of
`blocked_by_data_loss`. A review rejected both, and showed that the third seed was a defect of the product.

## Seed 35452

At 5ed6d9a, 99,999 of 100,000 seeds pass. In seed 35452, node 1 has an empty disk, and node 5 loses power while a move adds it to a
group. It restarts as lost, presumably because its stored map listed a replica that had no term yet, as on a wiped disk. All nodes
lose power while its admission is uncommitted. Two of four voters then count as lost, and the group reports `blocked_by_data_loss`.

The refusal is safe but needless, and the check stays as it is. A fix must record, before the map is stored, that the replica is new.
The `NEW` mark cannot do that as it stands: it stores a term, which disables the rule that detects a node wiped during a move.
The same fix would let `isLostNewReplica` go from the simulated operator.

The fix is a mark of its own, `ADDED`. The loop that stores a map first marks each replica that the map adds. The first load
stores a term and removes the mark, as for `NEW`, and tells Raft that the replica was added empty, so the rule for a node wiped
during a move still applies. The in-memory `hasLoaded`, which stood in for the mark, is gone, and so is `isLostNewReplica`.
Other changes have altered what the seed does, so a scripted test has its case. It failed before the fix.

| Rejected, by reasoning | Why |
|---|---|
| No mark: every empty replica that the map lists as added is new | A wiped new voter would be lost only if a candidate names its old process, and a candidate with its vacant slot does not |
| Keep the mark until admission | An intact replica that restarts after its admission was proposed is then named with another nonce, and counts as lost |

## Long faults, and trust with demotions

Random faults lasted at most 4 s, and the simulation of one group never trusted a disk in a run with demotions. That hid a loss
and a stall ([trust-and-demotion.md](trust-and-demotion.md)). Under the usual load, 25 s more would multiply the cost of a seed,
so the outage begins on an idle cluster, and a light load starts a second before the demotion is due. It precedes the safety phase
of every fifth seed, and replaces nothing. Those seeds then lose at most one disk of five replicas, the bound after a demotion.

| Simulation | Rule removed | Failing seeds |
|---|---|---|
| Cluster | `raft-trust-outdated-voter` | 16 of 200 multiples of 5 |
| Cluster | `raft-demotion-probe` | 17 of 200 |
| One group, trust at random times | `raft-trust-outdated-voter` | 1 of 2,000 |
| The same, with outages that move from node to node | `raft-trust-outdated-voter` | 2 of 4,000; dropped |
| The same, with partitions along a node's own two-voter membership | `raft-trust-outdated-voter` | 58 of 2,000; kept |
| One group | `raft-demotion-probe` | 195 of 2,000 |

`raft-trust-four-voters`, `-all-demoted`, `-learners` and `-removed-voter` failed none of 2,000 seeds of one group. Only scripted tests cover them.

| Seed | Finding | Change |
|---|---|---|
| Cluster 6200, 51540 | A defect of the new rules. A move between pairs of nodes ended with the removed voter still a learner. It deleted its replica, and an election with a lost voter waited for it. The wrong guess was that no move ends with two voters | The move removes that learner |
| Cluster 34240 | A new voter's snapshot install was interrupted, which erased the only membership that listed it. It then took itself for wiped | That check needs a known membership |
| One group 9748, 18112 | **Two leaders in one term.** One of two voters alone held the removal of the demoted replica, and the other continued with that replica after a trust | Elections ask a removed member until its removal is known to be committed |
| One group 6676 | The simulation allowed an old disk once every node had applied a later entry, while one of them still had two voters | All must have the same membership. The prompt says "every node has recovered" |

With these changes, about 12,700 cluster seeds passed: 1 to about 7,300, 3,200 multiples of 20, 1,000 of 35 and 1,200 of 12. So did
24,000 seeds of one group with trust and demotions, and 12,000 more in all three variants. Seeds 1 to 840 took 518 s of CPU time,
against 450 s at fa1cb96, in one run each on a loaded machine; that includes the other changes since.

## 100,000 seeds with trust, long faults and lost files

Six failed at 35a58e2, all through [one lost write](atomic-staging.md#a-lost-write-that-only-100000-seeds-found). All pass at 6000309, with no check relaxed.
The removal of the fixed intervals changed one choice: a third of the seeds now have a frame rate of 1,000, so that rounds are still delayed in two thirds.

## 100,000 seeds before 0.8.0

At a6438570, eight of seeds 1 to 100,000 failed. The run had 29.3 million commits, and took 16 core-hours. One failure is a hang of the product, and none showed a loss or a wrong answer.
Only the checker was corrected, so **the other seven seeds still fail.** A change of the workload or the product would have changed the schedules, with no time to run them again.

| Seeds | Failure | Cause | State |
|---|---|---|---|
| 99602 | A node never becomes ready | The product: a follower's hint is replaced | Open: [H225](bugs/H225-later-rejection-replaces-the-hint.md) |
| 57771 | `PHANTOM` | The checker. It took a range deletion for a write of a key that an unresolved transaction had already deleted, as a read in the history shows | Fixed, with a [second reading](test-review.md). The seed passes with the same trace |
| 6408, 18488, 46140 | The map does not settle | A cluster grows from one node under load, with snapshot chunks of 256 bytes. The moves keep finishing, but together take 150 to 180 s, against a limit of 120 s for all | Each passes every check with a longer limit. The limit should apply to each move's progress |
| 63151 | A feed's consumer does not finish | The simulated consumer keeps its random pauses after the load has ended: 147 of 158 s | Passes every check if `FeedWorkload` starts no pause then |
| 89877 | A shard has no leader | A dead leader's delayed packets arrive for 8 s, so the election and its demotion are late. The test restarts a second node before that, which is H17 | Passes every check with a `DEMOTION_MARGIN` of 15 s |
| 90642 | Intents remain | With a store backlog of 500 bytes, followers are 28,000 entries behind, and apply them in 172 s | Without the limit, the replicas agree. The history was valid at 114 s; that run was stopped before its final check |

Seed 90642 also left a lead. Two groups of a node applied nothing for 12 s while a third installed a snapshot. `NodeLoop.endTurn` resumes installs before it unblocks replicas, so an install may starve them while the store's backlog is full.

The later changes to the code are that checker rule and the interface `ChangeCache`. Seeds 1 to 300 have the same trace digest before and after them.

## Seeds before 0.9.0

Of [seeds 1 to 100,000](release-check.md#simulation-and-mutants), these failed, at 311584e7 unless noted. None showed a loss or a wrong answer.

| Seeds | Failure | Cause | State |
|---|---|---|---|
| 688 | A move still runs | The harness. A heartbeat of a destroyed node arrived 7 s late, and the planner started three moves to that node. 96 ms later, the harness's `max_move_count` of 0 took effect, under which no move gets another target | Passes with the change of `MembershipFaults.disableMoves` below |
| 6408 | The map does not settle | The harness, as before 0.8.0. Its 17 moves run one at a time and take 156 s together; the longest takes 41 s | Passes with `MoveDeadline` |
| 17786 | A node never becomes ready | The product: a snapshot's verification reads more slowly than a feed's rows grow | Fixed: [H975](bugs/H975-verification-follows-a-growing-range.md) |
| 21813, at 8f968e27 | A node never becomes ready | The product, with the test release only: a damaged replica refuses a snapshot at index 0 for its version | Fixed: [H976](bugs/H976-empty-snapshot-has-version-1.md) |
| 24201, at fb879909 | A node never becomes ready | H975 and the harness. The verification followed new final records for about 30 s, and the larger snapshot was installed shortly before the timeout. The replica was then gaining about 550 entries a second on a lag of 17,000, but the wait is extended only if a snapshot advances as it expires | Passes at 0b0f3f4e. The wait is unchanged |
| 25257, at fb879909 | A node never becomes ready | H975 without a feed: the cursor stayed among the final records, which are also ordered by time | Passes at 0b0f3f4e |
| 26182, at fb879909 | A node never becomes ready | H975, in two groups. Before that, a follower that had installed a snapshot stored 139 entries a second while the leader appended 177, and fell out of the log. The seed permits 800 bytes in flight, the likely reason; no experiment confirmed it | Passes at 0b0f3f4e |
| 26618, at fb879909 | The last backup does not finish | H975 and the harness. The verification followed new final records for about 55 s, and the load ran until the repair ended, for 37,777 commits. The backup was still reading 55 pages a second when its two minutes ended | Passes at 0b0f3f4e. The wait is unchanged |

Seeds 24201, 25257, 26182 and 26618 also fail at 311584e7, so no later change caused them. Like 17786, they have chunks of 256 bytes, and a disk task takes 15 ms.
With H975's fix applied to fb879909, all 6,853 seeds from 17,001 to 100,000 that have both settings pass. The longest, 54288, takes 249 simulated seconds.

Both changes of the harness act only after the old timeout has expired, so a seed that passed before keeps its trace. Seeds 1 to 120 have the same trace digest with and without them.

| Wait | Before | Now |
|---|---|---|
| The map settles after the faults | Two minutes for all moves | Two minutes for each move, and from the last time that a group got a set of voters that it had not had during the wait. So a stuck move fails, and so do moves in a cycle (`MoveDeadlineTest`). Scripted tests keep the old limit |
| No move runs once moves are disabled | Two minutes | The same. Only if every remaining move then adds a destroyed node are moves enabled again, once. The map must settle, and the wait is repeated with no exception |

A second model read both changes, and found the old checks wrong: the manual bounds no sum of moves, and says that a limit of 0 starts no rebuild. Every permanent stall or cycle still fails, because the sets of voters are finite and the last wait has no exception; only a finite waste now passes, such as needless moves to new sets, or a pause of under two minutes before each move.
