# Which outages end without an operator

A review found cases in which a majority of intact disks did not serve. Each was either made to serve, or given a history in
which serving loses a commit.

## Made to serve

| Case | Decision |
|---|---|
| A power cut, and one wiped disk | The all-voter entry needed the wiped voter's whole snapshot. That quorum exists because a second process could complete an old majority. A lost voter already is a tolerated lost disk, so its slot now stays vacant. The cost: a wiped disk and a second process on another of three nodes exceed the documented limit, and this entry no longer happens to cover them |
| A power cut, and one cut link | See below |
| Three of five metadata nodes destroyed in turn | The planner required a live majority of the map's nodes. It runs on that group's leader, which is proof enough |
| A joiner dies, and the single founder restarts | The founder waited for every member. Only a node that a map has given a replica can have become a voter, and that map is recorded first. A joiner that dies during its first move still blocks the start: the founder's disk may be a copy from the beginning of that move |
| A superseded node is started again by a reboot | It ended its replacement. It now leaves a file in its data directory |

**The cut link was a wrong guess.** The newest log could not reach every voter, and refused the candidate that could. Copying
its suffix without a leader would truncate entries behind a follower's acknowledged index, so vote requests were relayed through
the refused candidate instead ("Serve after a power cut beside a cut link or a wiped voter"). That passed its Raft test and 30,000
seeds. Then the cluster-level test turned out to pass without it: the transport had meanwhile begun to relay every message
around a cut link. "Remove the relay of vote requests, which the transport makes redundant" took it out.

## Four of five voters

They may not recover without the fifth. A, B and E commit; A and B are restored from copies; E stays down. Five voters
are documented to tolerate those two disks. `raft-all-voter-fifth` applies the weaker rule, and loses that commit.

The first counterexample used one old copy, after demotions down to two voters. It did not fail: some node among the four always
holds a newer membership, which asks the fifth. So four of five may well be safe if five voters promised only one lost disk. That
was not checked further, because it weakens a guarantee, and the missing machine's shards would wait all the same.

## What remains

`LongOutageTest`, odd seeds below 4,000: one node is destroyed among up to five other outages. 794 of the 2,000 schedules need a trust,
521 of them for the oracle; release 0.2.0 had 814 and 528. Every one served after a trust without accepted data loss, and had a valid history.
The fixes above concern other schedules, so the count has hardly moved. A is the destroyed node.

| State of the stalled group | Schedules | A history that the survivors cannot tell from it |
|---|---|---|
| Every survivor has restarted | 365 | A and B commit while C lags. The power fails, and B starts from a copy of its disk. B and C lack the commit |
| Some survivors have restarted | 228 | The same, while C keeps running: it cannot know what A and B committed without it |
| A voter, C, was demoted | 201 | If B has restarted: A and B commit, and B starts from a copy. If not, B holds every commit today, but only because one voter may not continue with C unaided. If it could, A and C would commit while B is cut off, and then B and an old copy of C would elect a leader without that commit |

Each history has one lost disk beside an unreachable node. Serving would need evidence that a disk is current from outside the
cluster, such as a hardware counter. `cluster trust-disks` lets the operator supply it once for all nodes.
