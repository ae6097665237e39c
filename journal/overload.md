# Overload

## Problem

At three times capacity, goodput should stay above 90% of capacity, with explicit refusals and bounded memory.

## A fixed limit collapses

These are single runs of `uniform` on one 8-core virtual machine, with 3 nodes on 7 cores.

| Admission | Result |
|---|---|
| A fixed limit of 16,384 requests per loop | An offered 8,000 saves/s on cold nodes collapsed to 2,062-3,184/s in 5 of 10 runs, although closed-loop capacity was 11,777-18,460/s |
| An adaptive limit (`ConcurrencyLimit`) behind a queue (`Admission`) | 0 of 8 runs collapsed. An offered 60,000/s gave 19,365/s, but oscillated between queueing and shedding |

## The client's part

Three changes to the client followed. Each has a unit test; their gains were not measured apart on a quiet machine.

1. The window falls at most once per round trip. Before, late refusals of old requests lowered it every 100 ms.
2. The window stays while it is reached. Before, it ended 2 s after the last refusal, and the whole excess returned.
3. Retries after `OVERLOADED` use the resend budget, so a refused backlog is not sent twice more.

On a busy machine, goodput was 0.60 of capacity without the third change and 1.28 with it. Those two runs prove nothing:
other load changed the capacity itself by a factor of two within a run.

## A 2 s backlog costs a second of goodput

With all three, and 3 nodes pinned to 6 cores:

| Capacity | Offered | Goodput over 15 s | Ratio | Third second | Not sent by the generator |
|---|---|---|---|---|---|
| 18,869/s | 56,606/s | 16,624/s | 0.88 | 6,000/s | 15,478 |
| 19,258/s | 57,775/s | 16,113/s | 0.84 | 5,000/s | 25,467 |
| 19,551/s | 58,652/s | 17,333/s | 0.89 | 5,000/s | 28,683 |

The onset is the one loss that repeats. The queue tolerates a delay of 2 s, to absorb a failover, so about 100,000 requests
accumulate and are then refused at once. That second costs about 5% of the run, and the backlog reaches the generator's
limit of 100,000 saves in flight. Later seconds range from 9,000 to 24,000/s; the cause of that is not known.

An earlier trigger was drafted: a queue delay that grows by 1 s while requests keep finishing, which a failover should not
cause. It did not fire in a simulation with a slow disk, and is not in the code.

## Telling overload from a failover

In a failover, some shard has requests and finishes none; under overload, every shard keeps finishing them. So the queue
now tolerates 500 ms, and 3 s only within 8 s of a shard making no progress for 300 ms.

On three 8-core virtual machines, one run each, with the nodes pinned to 5 cores:

| Capacity | Offered | Goodput over 15 s | Ratio | Not sent by the generator |
|---|---|---|---|---|
| 12,222/s | 36,664/s | 13,396/s | 1.10 | 0 |
| 6,433/s | 19,300/s | 9,894/s | 1.54 | 0 |
| 9,539/s | 28,616/s | 11,977/s | 1.26 | 0 |

Ratios this far above 1 mean that the closed-loop phase underestimated the capacity on these machines, whose JVMs were
probably still compiling. [docs/fault-testing.md](../docs/fault-testing.md) has the current figures.

## The limit fell just when a failover's backlog had to drain

On twelve 8-core machines at 24,000 `cedarleaf` saves/s, two pauses, a kill and a restart caused about 28,000 refused saves,
in four bursts. The suspected causes were two rules of `ConcurrencyLimit`. Requests that had waited for the election counted as
slow, which lowered the limit; and the limit could not grow while a tenth of the requests took over 100 ms, which is normal
for a viral counter's loop on that network.

Such waits are now ignored, and the limit grows by an eighth while most requests are prompt. The same faults at the same
load, on nine of those machines, then caused no refusal. That is one run on each side, with both changes together.

The overload scenario, on an idle machine, gave ratios of 0.91, 1.00 and 1.15 afterward. Before this change and on a busier
machine it gave 1.01, 0.93 and 0.91. The margin is thin, and the second second of overload is usually the worst.

In both failover runs, single clients saw gaps of 2.6 to 3.8 s on the three home shards that shared a loop
with the viral counter, although other clients committed there. [client-failover.md](client-failover.md) has the cause.

## One slow node is not an overloaded cluster

On 60 machines, reads of the viral counter took over 100 ms at times, probably whenever its leader or any home was on a slow
host. The leader refused them, and each client then shed requests to all nodes: 44,849 saves failed in 106 s. Now the limit falls only if commits are
not mostly prompt, and a client keeps one window per node. The first change was already in that run. With the second, the next
run on the same machines had no failure in 66 s.

The cost is not settled: the `overload` scenario's closed-loop phase has since spun on refusals and underestimated the
capacity in a run on a busy machine. On six idle 8-core machines, one run each, goodput was 10,188, 15,300 and 16,757/s now,
and 12,345, 12,676 and 16,618/s before these changes. The ratios were 1.21 to 1.49 now, and 1.42, 1.07 and **0.86, a failure,** before.
Ratios far above 1 mean that the capacity phase runs on cold JVMs, so the scenario is weaker than it should be on slow machines.
