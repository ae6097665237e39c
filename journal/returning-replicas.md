# Returning replicas

Term discovery and recovery points were later replaced: see [named-voters.md](named-voters.md).

## Problem

Raft assumes that a disk keeps what it synced. A and B commit while C is cut off; B returns with an old
or empty disk; B and C elect a leader that lacks the commit. Nothing on a disk shows that it is an old
copy, so every start must be treated as one.

## Options

| Option | Verdict |
|---|---|
| Recover only when the disk is empty | Misses restored backups and VM snapshots |
| Number the starts on disk | The counter is rolled back with the disk |
| Order the starts by wall clock | Makes safety depend on a clock |
| A random nonce per start, and a recovering state | Chosen. Costs availability: with one of three voters down, restarting another stops the group |

Only the last was built. The rules are in `docs/replication.md`.

## Why it is safe

This is an argument backed by simulation, not a proof or a model check.

- **Through a leader.** The recovery entry is proposed after the leader saw the nonce, so no earlier
  start acknowledged it. Its commit by the others shows that the leader was current after the restart,
  so the log through that entry holds every committed entry that an earlier start acknowledged. A
  candidate that holds a forgotten vote asked before the entry existed, so the majority that has the
  entry refuses it.
- **Through an all-voter election.** A committed entry was on a majority. While fewer than a majority
  of disks are lost, one voter still has it and refuses a log without it. Every earlier leader has
  voted and so stepped down. The starts that voted need only the new leader's first entry.

## Counterexamples found by reasoning

Each has a scripted test.

1. **A late acknowledgment reinstates an old start.** Nonces have no order, so "adopt the last nonce
   seen" lets a late message from B's previous start commit an entry that B has lost. The leader now
   begins an epoch when it adopts a nonce, and adopts another only if it echoes that or a later epoch.
2. **A vote for an earlier start.** A asks for votes in term 5, and the requests are delayed. A is
   rolled back, learns term 4 from everyone and campaigns for term 5 with a shorter log. The old
   requests arrive and are granted, and A wins unanimously without the committed entries. Grants now
   echo the candidate's nonce. Term answers and recovery points name a nonce for the same reason.
3. **A term that only a candidate knows.** With five voters, a majority can commit the recovery entry
   without knowing the term in which an earlier start voted. The oracle relies on terms never falling,
   so terms come from all voters.
4. **"Committed without it" can be impossible.** After a power cut, or two restarts out of three, no
   majority of recovered replicas exists. The voters of a unanimous election are exempt, and a leader
   that sees too many recovering voters steps down to call one.

One limit is documented instead of fixed. When {A, B} grows to {A, B, C}, B and C can commit the change
and later entries without A. If B is then rolled back, A and B are all the voters that they know of.
Hence the minimum of three voters for disk loss in a group that changes its membership.

Discarding the log after an interrupted snapshot install would be simpler than keeping it. It was
rejected because the replica would also forget the membership, which makes a plain crash a lost disk.

## Counterexamples found by simulation

All were permanent stalls; no seed violated a safety property.

1. **An erased follower and a leader wait for each other** (1 of the first 20,000 seeds). The follower
   refused snapshots below its log's base. The leader had restarted with a lower commit index, and
   needed that follower to commit anything. The follower now reports a committed position, which the
   leader adopts if its log contains it.
2. **A non-voter holds the only electable log** (1 of the first 20,000 seeds). Its own removal was
   uncommitted, so the others needed its vote, which it refused, and it did not campaign. Letting the
   voters of the previous membership campaign was not enough: 4 of the next 260,000 seeds stalled. In the
   three that were inspected, a learner held that log and the candidate had an uncommitted entry that
   promoted it. Now any replica that refuses a pre-vote because its log is newer campaigns. If it is
   no voter, it commits one entry and hands over.

## Evidence

After both fixes, seeds 0 to 299,999 pass. They include 3.3 million elections, 2.3 million recoveries
from a lost disk, 0.5 million power cuts, 2.8 million snapshot installs and 2.3 million membership changes.

Each of the 17 patches `tools/mutations/raft-*.patch` fails its scripted test. The simulation is much
weaker: its first 1,500 seeds catch only 6 of them (the majority wait, the recovering state, recovering
votes, the recovery point's nonce and both fsync rules). The other rules need interleavings that random
faults rarely produce, so the passing seeds say little about them.
