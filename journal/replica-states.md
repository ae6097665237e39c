# Replica states and their model check

## Problem

A replica's condition was five booleans in `Admission`, three fields in `Applier`, and a phase and a string in `ReplicaDriver`.
Nothing listed the legal combinations. The combination of trusted and demoted had lost commits
([trust-and-demotion.md](trust-and-demotion.md)), and the simulation had excluded exactly that one.

## States

`VoterState` has six cases and `StoreState` five, each with one owner. The driver, the marks and the status read the store's state
from Raft. `RaftReplica.lacksData` alone decides which replicas need an acceptance of data loss, and the CLI reads it from the status.

Writing the table showed three things that the booleans had hidden:

| Case | Why it stays |
|---|---|
| `Superseded` remembers whether the replica was lost | A tick before the exit would otherwise remove the disk's mark |
| `Trusted` remembers `Added` | A learner's trust lapses, and the detection of a replaced disk must then resume |
| `Failing` beside `Damaged` | For 200 ms the driver treated the store as damaged and Raft did not, so that a leader can hand over |

Merging `Damaged` and `Erased` was considered, not built: the erased mark would outlive a report of damage, and change what a trust restarts from.
No election or membership rule was removed. Seeds 1 to 200 of the cluster simulation had the trace digest `fe94eb44a000dc3b` before and after.

## Model

| Option | Verdict |
|---|---|
| A second copy of the rules, as for transactions | Covers message orders, but a mistake in the production rule goes unseen. Not built |
| Copy the production replicas at each state | They hold lambdas, buffers and a random generator. Not built |
| Replay each sequence of faults on the production replicas, and merge states by a fingerprint | Chosen |

This is a bounded search, not a proof. The group settles after each fault in one message order, and the fingerprint omits
terms, so two merged states may differ. There are no snapshots or damaged stores. Each row also crashes the leader at each
membership entry, except the first.

| Nodes, voters | Faults | Length | States | Violations |
|---|---|---|---|---|
| 3, 3 | Stop, start, wipe, trust, demotion | 9 | 488 | None |
| 3, 3 | The same | 21, then out of time | 149,387 | None |
| 3, 3 | Those and membership changes | 7 | 11,876 | None |
| 3, 3 | All ten, with partitions, old copies and second processes | 5 | 125,192 | None |
| 4, 3 | Those of the first row, membership changes and second processes | 4 | 11,569 | None |
| 5, 5 | Those of the first row, and second processes | 4 | 2,409 | None |

With `raft-trust-outdated-voter` applied, the first row fails at length 7: stop 0, demote it, stop 1, start 0, trust 0, wipe 2,
start 1. That is the known loss. The search with all ten faults does not reach that length.
