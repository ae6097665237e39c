# Trust and demotion

Demotion ([named-voters.md](named-voters.md)) brought two defects. An independent check reproduced both on real processes.

## A trusted demoted replica lost commits

C is demoted, A dies, and the operator trusts C's intact disk. B and C commit. A still has the voters {A, B}. If B is then
wiped while C is down, A and the empty B win an all-voter election, and the commits are gone. With five voters no disk had to be lost:
two trusted demoted replicas joined one of four voters, which had missed the change to three.

The wrong argument was "half of an even number of voters hold every commit". That is true of the newest membership, and a
replica cannot know that it has the newest. It fails for two voters after a trust, and for four after a change to three.

**A cannot learn of the trust.** Its disk is the same whether B and C have committed or not. So any rule that refuses the
first case also refuses a harmless wipe of B during C's outage, which used to heal unaided.

| Option | Verdict |
|---|---|
| Never trust a demoted replica without `--accept-data-loss` | The common recovery loses nothing, and would need the dangerous option. A trusted process in a vacant slot causes the same loss |
| Record the trust in the cluster map | A may have a stale map, and the stalled group may be the metadata group |
| Refuse only if A has restarted | A paused or partitioned A is as outdated |
| An election of two voters, one of them lost, also needs every non-voter | Chosen. The group waits for C, as it does for a wipe before the demotion |

Only the chosen option was built. The other rules follow from "any two quorums share a replica":

- One of two voters continues only with *all* demoted replicas and learners. With any one, {A, C} and {B, D} could each commit.
- Two of four voters continue only with `--accept-data-loss`. The other two may be a majority of three.
- A removed third voter stays a learner, and elections ask a removed member until that removal is known to be committed. The
  second rule came from the simulation. It looked as if it replaced the first, whose test then passed without it; but a member
  that only votes does not hold the commits that follow.

**What no rule can refuse:** B starts from an old copy instead of an empty disk. A and B then look exactly like two voters after a power
cut, the case for which demotion exists. So the outdated A counts as the group's one lost disk, and the prompt says so. Likewise,
after `--accept-data-loss` the missing nodes may form a quorum alone, and the prompt says to wipe them.

The scenario `trusted-demoted-node` refused 60 of 60 requests at the last step, and 0 of 60 with `raft-trust-outdated-voter` applied.

## A healthy voter was demoted behind one cut link

The leader demoted C although B reached it. When the leader stopped, B was one of two voters, and the group stalled.

| Option | Verdict |
|---|---|
| Each append response lists the voters that its sender hears | Adds bytes to the most frequent message. Followers hear each other only while one campaigns, and an erased one never does |
| B reports C's vote requests to the leader | A duplicate can be 10 s late, and would delay the demotion of a dead voter. That had already failed a seed for responses |
| Transfer the leadership to B | C would also catch up, but the leader balancer moves it back, and with five voters no node may reach all |
| The leader sends a probe through B, stamped with its own tick | Chosen. A late answer proves only the time of its sending, and a healthy group sends none |

Only the probe was built. It ignores terms, because C may have a higher one. Only the named process answers: a restarted C cannot be
admitted behind the link, so keeping its slot would only cost the recovery from a restart of B.

Still open: a voter that returns behind a cut link stays demoted, and one that keeps its slot receives no entries until the link heals
or the leader changes.

In the scenario `cut-link`, with 61 groups, no voter was demoted and every shard committed without A. With `raft-demotion-probe`
applied, 41 were demoted, and the cluster did not serve within 120 s.
