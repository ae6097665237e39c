# Simulating whole clusters

## Problem

The protocol model leaves out returning replicas, oracle failover, deletes, logs, range checks, open
records, garbage collection and all of storage. A test on real processes covers them, but cannot be
replayed. The simulation runs the production classes instead, from the client down to the bytes of the
write-ahead log. [docs/simulation.md](../docs/simulation.md) describes it.

## Decisions

- **The history checker is the judge**, together with the invariants that production verifies anyway. The
  simulation compares no internal state, so it needs no change when the protocol changes.
- **Every replica leads once at the end.** Only leaders serve reads, so a follower with wrong data would
  otherwise pass. Comparing stores row by row was rejected: garbage collection makes them differ legally.
- **Draining is checked before any status query**, because a status query aborts an open transaction and
  would hide a broken sweeper. The default staging lifetime is replaced by 4 s for this.
- **Faults select one kind of message** as well as whole packets. A lossy link stalls Raft too, whereas the
  protocol's races need one late message while everything else moves on.
- **A crash runs pending storage tasks with a failing sync.** A task writes and syncs in one simulated step,
  so no crash would otherwise fall between the two, and no tail would tear.

## Findings

Seeds refer to the code at the time; any change to the code changes what a seed does.

| Seeds | Symptom | Cause | Fix and test |
|---|---|---|---|
| 303, 921, 926, 1337 | **Wrong read:** a deleted key was returned as a counter of 0 | A leader that loads a counter which was deleted and added to again gets the deletion as its base, and answered older snapshots from it | Such reads go to the store. `SimulationFindingsTest` |
| 216, 854 | A replica never recovered, and installed snapshot after snapshot | The size limit truncated the entries after a snapshot while that was in transit | The sender holds those entries. `NodeLoopTest.rebuildsEmptyDiskOverLossyNetworkUnderLoad` |
| 8, and 14 more of the first 40 | A snapshot export crashed | The in-memory store returned a new cursor on each call, unlike RocksDB | One cursor per view |
| 35 | `add 6, add -6` committed on a counter 3 below its maximum | Unspecified: the server checks the sum of a transaction's adds, and the checker checked each step | The data model now states the server's rule, and the checker enforces it in both directions |
| 68564, the only one of 100,000 | A shard leader never started to serve | A tick request kept the first reply of the oracle's leader, whose voters were then replaced within one term | The newest reply counts. `TimestampTest.timestampRequestFollowsMembershipChangeWithinOneTerm` |
| 27, 33 | The final reads got only `OVERLOADED` | The test sent 256 requests at once to loops that admit 4 | Its concurrency follows the limit |

Found by reading, not by a seed: a group without a majority never released its last entries, which kept
every later segment of the shared log. `NodeLoopTest.boundsTheLogWhileAnotherGroupCannotCommit` leaves 37
segments without the fix, against a bound of 16. The three named tests fail without their fixes.

## Runs

| Version | Seeds | Failures | Commits | Installed snapshots | Time |
|---|---|---|---|---|---|
| After the fixes above | 1 to 100,000 | 0 | 17.3 million | 180,724 | 14 min on 11 threads |
| With the stale-leader fault | 1 to 20,000 | 0 | 3.2 million | not recorded | 145 s on 12 threads; 0.07 s of CPU a seed |
| With membership changes | 1 to 100,000 | 1 (seed 68564) | not recorded | not recorded | 2 to 4 min on 64 cores |
| With its fix, at `ae9b0c6` | 1 to 100,000 | 0 | 25.8 million | 372,406 | under 8 min on 64 cores |

The last run had 93 overflowed tick offsets, 3,202 aborted snapshot installs and 2,542 stale reads.
The first two ran on a shared 32-core AMD EPYC machine. The rarest events of the first run were a tick offset that
overflowed (91), an aborted snapshot install (1,766) and a stale read (2,142). `step_missing` never occurred:
the workload refers only to digests that a reply has returned.

## Two liveness failures in 100,005 seeds at `2fd7ed1`

**Seed 72276: a client lost the cluster.** Its three endpoints were destroyed within 5.4 s, while new nodes took
their replicas. It still had map version 1 of 14, because only a probe fetched the map, and a node that answers gets none.
A client now asks an answering node for a newer map once a second. An idle client, or one whose known nodes all end within
that second, still depends on its configured endpoints. Test: `DispatcherTest.learnsOfNewMemberWhileAllCallsSucceed`.

**Seed 89593: applied entries starved a snapshot install.** Both wait for room in the store's backlog, but entries
took it in the turn in which it appeared, and an install tried only at a tick or a message. One group of the node stayed
empty for 80 s under load, and then had about 35,000 entries to apply. An install now goes first once per tick, which
leaves the other turns to the entries. With only this change, the seed's node is ready after 8 s instead of 82 s.
Test: `NodeLoopTest.installsSnapshotWhileAnotherGroupFillsTheStoreBacklog`. Groups still share the backlog unequally: in
the failed run, one applied 300 entries a second and another 25.

## Does it detect bugs?

Eleven of the patches in `tools/mutations` were applied one at a time, and seeds run from 1 until one failed.

| Rule removed | First failing seed |
|---|---|
| `client-doubt`, `transaction-check-intent`, `transaction-read-floor` | 1 |
| `storage-log-fsync` | 2 |
| `transaction-push-floor` | 9 |
| `raft-majority-wait` | 12 |
| `raft-recovering-state` | 22 |
| `transaction-record-names-log-index` | 109 |
| `raft-leader-fsync` | 157 |
| `raft-follower-fsync` | 173 |
| `transaction-timestamp-majority` | none of 3,000; then 21 |

The last row showed a gap. A leader that is cut off steps down before its successor is elected, and one
that wakes from a pause reads the new term at once, so hardly any run had two leaders serving. The
stale-leader fault pauses a leader and then withholds only its group's Raft messages.

Later faults and checks are in [Simulating twins, damage and backups](simulation-coverage.md).
