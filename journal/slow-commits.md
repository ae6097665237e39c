# Explaining one slow commit

## Problem

A save took 813 ms, and no log held its ID. The stage histograms show that some commits are slow, but not which, and not which node they waited for.
The save path is measured in microseconds and allocated bytes, so a fast commit may pay almost nothing.

## Options

| Option | Verdict |
|---|---|
| Each node logs its own slow stages, by ID | No change to messages, but one commit leaves lines on up to four nodes, each rate limit drops different ones, and a caller cannot get them. Not built |
| Sampled spans, as in OpenTelemetry | The decision precedes the commit, so the one slow save in 10,000 is nearly never sampled. Not built |
| Timestamps in every reply | Bytes and decoding for every commit. Not built |
| The home leader keeps a few integers, and builds a trace only once it knows that the commit was slow | Chosen |

The home leader already sees the end of every stage, and the loop's time is cached for each task, so recording one is a subtraction and a store.
A slow commit gets the general Protocol Buffers reply in place of the compact one. The entry node adds its own stages, logs the line, and removes the trace unless the caller has asked for it.
A fast commit allocates no further object. Its existing objects grow by about 40 bytes for a save with two participants, counted from their fields, a forwarded commit by one byte, and a validation's reply by four.

## Bounds

In an overload every commit is slow, and tracing all would deepen it. So a home reports 20 traces a second for each loop, and an entry node logs 5 complete ones and 2 without the home's stages.
With one shared quota, the partial lines would displace the complete ones. The line is formatted and written by another thread, since the log may be on the slow disk.

## Wrong guess: a slow disk makes commits slow

The first test delayed each sync of one of three nodes by 200 ms, and expected a line that names it. There was no slow commit at all: the other two replicas are a majority, also when the slow one leads.
A slow disk matters only while another replica is missing. The trace then named each shard's leader, which was the healthy node.
So Raft now remembers whose acknowledgment advanced the commit index last, and `validation` and `replication` report it as `replica`.
With node 2 stopped and node 1 slow, five of six commits had `replica=1` in their slowest stage, at about 805 ms. The sixth waited 3.7 s in `forward`.

With 100 ms added to each link of node 2, three commits of about 420 ms had `validation node=2` as their slowest stage. Its leaderships then moved away.
A commit that entered at node 2 had `forward node=0`: a link has two ends, and the other end is the node that logs the line.

## Limits

`replica` is that of the group's latest majority, which under load can be for a later entry than the commit's. A stage names the last target of its call, so after a failover it names the new leader.
