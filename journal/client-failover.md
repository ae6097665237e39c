# Gaps that single clients see in a failover

## Problem

On nine machines, no shard went more than 1.49 s without a commit in a failover, but single clients saw 2.6 to 3.8 s on the
home shards that shared a loop with the viral counter. The guess was the client's backoff or stale routing.

## Method

A throwaway simulation: 9 nodes with one loop and one shard each, and 4 clients, each with 1,000 saves/s and 2,000 reads/s of
one hot counter. The node that leads the counter and the oracle fails after 1.5 s. Delays of up to 10 ms per packet and disk
task make a hot read take about 100 ms, as on the real machines. With 4 ms the symptom does not appear.

## Cause 1: one admission queue for all shards

The guess was wrong. The gap was on a *healthy* shard, whose leader was the next replica of the hot shard. All clients resent
their backlog of hot reads to that node. Those reads took over 100 ms, so the concurrency limit stayed low, and the shard's own
saves waited behind them in one queue until its 3 s bound refused everything. Which client was hit depended on its position.

## Cause 2: a node that answers only probes

If the node is cut off from its peers but not from clients, nothing moved a request before a third of its timeout, 3.3 s.

## Options

Longest gap of any client on any shard, and failed saves:

| Client | Admission | Pause, 8 seeds | Cut off, 4 ms delays |
|---|---|---|---|
| As before | One queue | 1.0 to 3.0 s, two seeds at 3.0 s; 2,596 failed | 3.4 s, 2 seeds; about 1,500 failed in each |
| Resends one request of a stalled shard, then the rest | One queue | 0.8 to 1.5 s; 1,953 failed | 0.7 to 0.9 s, 2 seeds; none failed |
| The same | Round-robin over shards | 0.8 to 1.2 s; none failed | not run |
| Queries another node for the leader, then resends | Round-robin | 0.7 to 1.3 s; none failed | 0.7 to 0.8 s, 3 seeds; none failed |

Round-robin alone was not measured. The last row is the product. Resending a real request was dropped because it leaves
copies at other nodes whenever a shard is merely slow: in `StrandedIntentsTest`, six such copies committed after their client
had closed. That is legal, but a query has no effect at all.

The first rule for moving the other requests required the new node to have *started* serving after they were sent. It never
fired for a client whose very first request had gone through that node.

## Left open

With delays of 12 ms, the same load is refused in part with no fault and no CPU limit: hot reads wait over 100 ms for intents,
and the concurrency limit takes that for overload. It also explains why slow requests lasted up to 5.6 s after some pauses.
