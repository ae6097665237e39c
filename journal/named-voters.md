# Named voters

## Problem

A voter was a node ID. A start drew a nonce, but only the current leader remembered it. That caused two defects:

- Pause node 1, replace it with an empty node on its addresses, partition {0, old 1} from {new 1, 2}, and resume.
  Both sides committed an edit of one version, in 6 of 6 runs on real processes. Each process had recovered, so each counted.
- A restarted replica needed the term of every other voter. With one machine down, any restart stalled their common
  groups until an operator ran `trust-disk`. If the oracle was among them, every save stopped.

`TwinTest#commitsOnOneSideOfAPartitionBetweenTwins` and `DemotionTest#recoversFromRestartsAndAnOldDiskWhileAVoterIsDown`,
ported to the old code, fail there: the first with a leader that lacks a committed entry, the second with no recovery.

## Options

| Option | Verdict |
|---|---|
| Keep "one process per node" as an assumption | A paused machine looks dead, so an operator cannot honor it |
| Fence by address or connection | The two processes are on different sides of a partition |
| Put each voter's nonce in the membership | Chosen. A process is then a Raft server that never restarts, and a restart is two ordinary membership changes |
| For the stall: rebuild sooner | Only shortens it, and needs a fourth machine |
| For the stall: a witness | Rejected, see below |
| For the stall: demote the absent voter | Chosen. It reuses the same entries, and the all-voter election already covers two voters |

Only the chosen options were built. `docs/replication.md` has the rules. They replaced term discovery and recovery points.

**The witness.** The metadata group would record that voter A is excluded from commits, so that B and C could recover
without it while A keeps its vote. That avoids the cost below. But it needs named voters anyway, and a model needed
three more rules to keep a rolled-back or cloned B from using a stale exclusion. It would also make each shard's
elections depend on the metadata group, which cannot be its own witness.

**The accepted cost.** If A was only cut off, and B dies before A is readmitted, A and C used to continue alone. Now
they wait for B or an operator. Restarts are far more common than a second permanent loss. Trusting the remaining voter
does not help, because it is one of two. So a trusted demoted replica breaks the tie among an even number of voters,
half of whom hold every commit. That last argument was wrong; see [trust-and-demotion.md](trust-and-demotion.md).

A second cost: the first entry after an all-voter election needs every voter. After a power cut with one wiped disk,
a group now waits for that voter's snapshot, where it used to serve at once. To keep a long rebuild from turning
another restart into such a wait, a voter that stays unadmitted is demoted like a silent one. The delay is 25 s, so
that the election and both entries are over 30 s after a failure.

## What the model did not cover

The model had three voters, atomic elections, and no moves, snapshots or late messages. These rules came from reasoning:

- **A vacant slot first is impossible from an odd count.** {0, vacant} and {0, 1, dead, vacant} cannot commit. It is
  also unnecessary there, because the majority grows. So only the slot that makes the count odd is vacant first.
- **An all-voter election takes time.** A candidate could collect one vote before a disk is lost and recovers, and
  another after a second disk is lost. The same processes must grant the pre-vote and the vote, so all ran at one moment.
- **Two lost voters of four block a group**, although they are no majority. They may have been a majority of three,
  after a removal that the other two never received.

These came from the simulation of one group:

| First attempt | Result | Fix |
|---|---|---|
| A leader remembers, within its term, which process it replaced | 296 of 5,000 seeds did not converge. In those examined, two reachable processes took turns in all-voter elections | The leader keeps a process that answered after the other was first seen, also across terms |
| Every start notice shortens the election timeout | 1 of 30,000: alternating notices postponed it forever | It never moves the deadline later |
| Any replica with an erased store may vote for an older log, as a lost voter | 1 of 20,000 lost a commit: an ordinary snapshot install became a second lost disk | Only a damaged replica does, and never below its commit index |
| Trust lasts until admission | 1 of 20,000 lost a commit: a trusted learner later counted for its vacant slot | Trust ends when the group commits without that learner |
| A vote request from the leader's node ID shows that the leader is gone | 1 of 120,000: two processes of that node deposed each other forever | Only the leader's own nonce shows that |

Three other kinds of failure were errors in the simulation. It counted the survivor of two processes as recovered while
it still lacked the other's vote, cleared a lost mark one turn late, and expected a blocked group to be reported by
replicas that had lost the membership.

With all fixes, 150,000 seeds pass, with 419,196 all-voter memberships and 1.3 million requested membership changes.
The effect on throughput was not measured. A message grows by one small field, and a commit compares one nonce per voter.

## Restart time

Simulated milliseconds from the start until all three nodes are ready, with 12 shards, over 7 seeds. The nodes were down for 2 s.

| Nodes restarted | Before | First version | Now |
|---|---|---|---|
| 1 | 5-9 | 10-12 | 10-12 |
| 2 | 18-105 | 212-280 | 9-12 |
| 3 | 10-12 | 11-12 | 11-12 |

The scripted tests missed the 212-280 ms, because they restart at once. After 2 s the remaining voter is campaigning, and
it split the vote with the restarted preferred leader. A recovering candidate now withdraws for one that is not.

## Telling the superseded process

Messages are addressed by node ID, and of two connections between nodes the lower ID's is used. An old process with
the highest ID could therefore send forever, and all answers would go to its successor. A frame with a superseded
notice is sent on both connections.
