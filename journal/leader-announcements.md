# Finding new leaders

## Problem

After 50 of 1,000 real nodes were killed, the p99 stayed near 590 ms. A node learned of a shard's new leader only when its own call had waited
for a probe, 500 ms at that size. There are 47,500 such pairs, and 1,000 saves/s uncover a few hundred a second.

## Options

| Option | Assessment |
|---|---|
| Leaders in the replicated cluster map | Not built. Each election would be a write of the metadata group and a sync on every node, announced at 100 nodes a second |
| Recent changes in every reply | Not built. It adds bytes to each save, and an idle node learns nothing |
| Gossip | Not built. It contacts ever new peers, and leaves a few percent out |
| The leader tells every node | Not built. 1,000 connections at once from a node that has just taken a backlog |
| **The leader tells its row and column of the grid, which tell their columns and rows** | 62 messages from the leader and 31 from each neighbour. Two paths, so one dead neighbour hides nothing |

The preferred leader of a fresh cluster announces nothing, so formation sends no notice. Clients get the moved leaders with the answer to their
map request, which they sent once a second anyway.

## Result

The simulation with 1,000 nodes, 1,000 saves/s and as many reads, 2 ms round trips and no CPU cost. 50 nodes of one zone lose power. Save p99 in ms:

| | Before | 0 to 2 s | 2 to 4 s | 4 to 6 s | 10 to 12 s |
|---|---:|---:|---:|---:|---:|
| Timeouts only | 16.8 | 540 | 530 | 530 | 530 |
| Announcements, and leaders with the map | 16.8 | 476 | 15.8 | 15.1 | 14.9 |

The two parts were not measured apart; `LeaderAnnouncementTest` has a test for each. The first 2 s cost the mean node 24 more frames a second.
A cluster of three sends a few messages per election. This was not run on real machines.
