# Shedding only what cannot start in time

## Problem

Saves failed with most of their timeout left: after a step to the peak, beside a cut link, after a stall of one disk, and for 30 s after a power cut had ended. The rule should be that a save fails only if it cannot be served in time, and that a true overload still gets quick refusals.

The simulation with CPU costs showed each case. It has three nodes, six shards and a cost factor of 50, and commits about 1,900 saves/s, or 1,150 with two reads each. The figures are failed saves, plus failed reads.

| Event | Before, seed 1 | Longest wait then, of 8 s | After |
|---|---:|---:|---|
| Twice the capacity for 3 s | 4,099 | 2.2 s | 0, one seed |
| 1.2 times the capacity for 10 s | 3,524 | 3.1 s | 0 in three seeds |
| 60% at once, on idle nodes that are at first four times slower | 4,093 | 4.5 s | Three times slower: 0 in four seeds |
| One disk stalls for 2 s at 80%, with reads | 501 + 2,663 | 1.7 s | 0 in three seeds |
| All disks stall for 2 s at 80%, with reads | 0 + 2,842 | 3.9 s | 0, one seed |
| A kill at 80%, with reads | 211 + 182 | 1.6 s | 0, one seed |
| A cut link for 10 s at 80% | 2,324 | 6.3 s | 0 in three seeds, and 1,977 in a fourth, whose wait reached 6.7 s |

All but the third and the last row were measured before the last two conditions of the forecast were added, which only delay shedding.

## Four causes

1. **The detector forecast too far.** It projected half a second of growth over 6 s, against two thirds of the permitted wait. Each earlier bug had added an exception: stalls, new leaders, a relapse.
2. **An overload ended only after a second without any refusal.** It also kept each queue as short as its credits, so any burst was refused and prolonged it. On real machines, nodes refused for 25 s with a quarter of their cores idle.
3. **The Java client's window outlived the refusals.** It shed 600 saves a second for 6 s after the last one, and would still shed a burst after an idle hour. A test even relied on 20 s.
4. **Credits stayed at their minimum under a backlog** ([P28](bugs/P28-seed-dependent-load-tests.md)). After a disk's stall of 1 s, the cluster committed 1,150 of 1,500 offered saves/s for as long as the run lasted.

A fifth is [the client's bound](bugs/H760-client-limit-holds-no-stall.md) on outstanding requests.

## The detector

| Version | Result |
|---|---|
| No forecast: overload once the backlog exceeds the permitted wait, and a request has waited for half of it | No transient event failed a save. But after 8 s at three times the capacity, the p99 was still 3.7 s two seconds later. The loop with the least excess never reached the limit |
| A forecast of 3 s, once a request has waited for a quarter | That test passed. The step on cold nodes failed 1,491 to 1,598 saves, and one cut link 2,067 |
| The same from 40% or half of the wait | The step still failed 1,075 to 1,616, and two of five seeds recovered late from the overload |
| **A forecast of 3 s, only of the demand above the best recent rate, and none in a loop's first 8 s of congestion** | The table above |

I had hoped to need no exception for cold code. But a node that is three times slower for some seconds is, by every count, a node at three times its capacity. The old exception was a leader's age, which does not help a cluster that has been idle. Code is compiled under load, so the new one counts the time under congestion.

Since shedding now starts with up to 8 s of backlog, a queue drops its oldest requests to shrink, at a speed in proportion to the excess. An overload of 10% thus loses its backlog over tens of seconds, and one of 200% in 2 s.

Not built: serving the newest request first under overload. It would fail nothing early, but its refusals would take 8 s, and the clients' bounds would fill.

## Credits that follow the wait

A request that has waited for a second does not mind turns of 60 ms instead of 30, and longer turns cost less per request. So its credits aim at a load of up to 200% instead of 100%. The loop with the oldest requests then also wins a shared leader, which a rule of factors alone never equalized.

Five seeds each, or three in the last row. The test needs a ratio of 0.95 to 1.1.

| Credits | Closed loop, saves/s | Goodput at three times that | Ratio |
|---|---|---|---|
| As before | 1,476 to 1,508 | 1,748 to 1,825 | 1.17 to 1.24 |
| They also grow by a constant, up to the minimum per round trip after a wait of 1 s | 1,884 to 2,007 | 1,863 to 1,895 | 0.94 to 1.01 |
| Three times that constant | 1,971 to 2,085 | 1,953 to 1,982 | 0.95 to 1.00 |
| The constant, and a target of 150% | 1,973 to 2,106 | 1,954 to 2,024 | 0.95 to 1.01 |
| A target of 200% after 2 s | 1,762 to 1,856 | 1,982 to 2,074 | 1.08 to 1.14 |
| **A target of 200% after 1.3 s** | 1,935 to 1,949 | 2,009 to 2,057 | 1.04 to 1.06 |

The 1.3 s were chosen between two values that each missed one of the test's limits. On real machines, the [power cuts](power-cut.md) were too noisy to show a gain of either rule. Neither collapsed there.

## Costs

- A true overload is refused later: after about 3 s instead of 1 s at three times the capacity, and after 8 s in a process that has never been congested. Until then, requests wait.
- Refusing a large backlog takes loop time, and leaders may move meanwhile. In a cluster that had never been congested, three times the capacity left 15 s of backlog, and the goodput then fell to 30 to 70% for 3 to 9 s, in four seeds. Two changes to the client gained nothing clear there: a refused call leaves the window, and a commit in doubt waits longer. In the test's warm cluster, one of eight seeds had such a dip, after a move, and a ratio of 0.92.
- While a loop has a backlog, its turns take up to 60 ms, also for the requests of other shards.
- A lasting overload of 10% reaches a wait of nearly 8 s before the first refusal, where it was 5 s.

The TypeScript client has no window and is unchanged. Its bound of 1,000 requests is one of connections.
