# P28: two simulated load tests miss their limits in many seeds

Both are fixed. No request fails in either.

**Found by** the fixer of [H85](H85-move-does-not-fit.md), a model, whose longer heartbeats made both fail. It first omitted the new field for the simulation's disks, so that they passed.
A second reader, a model, rejected that as the choice of a passing seed, and it is undone. All counts below are for cluster seeds 1 to 20.

## A saturated node sheds its leaders slowly (fixed)

**Cause.** `LeaderBalancer` counted its interval of 1 s as 100 ticks, and a saturated loop skips most ticks. Its first move came after about 8.5 s, and the second after about 15 s.

**Fix.** The interval is measured on the clock. The first move comes after 5 to 6 s, and the next ones every 3 s, as the manual says.

**Test.** `LoadPlacementTest#movesOtherLeadersAwayFromASaturatedNodeThatSharesItsCore` has its original assertions again. They failed in 9 seeds before the fix, and in none after it.

## A closed loop stays below the goodput (fixed later)

In `OverloadTest#keepsItsGoodputAtThreeTimesItsCapacityAndRecovers`, the goodput must be 0.95 to 1.1 times the throughput of a closed loop. The upper limit was a tolerated failure.

**Cause,** from traces of two seeds. The oracle's node reports the highest load, and an entry's own load lowers all its credits, so they fall to the minimum.
Up to 860 of the 1,024 requests then collect on that node. Its load stays near or above 100% while the others' falls to 50%, probably because their shorter turns send it more frames.
Credits rise and fall by a factor, so nothing equalizes those of different entries.

**Failed attempts.**

| Change | Closed loop, saves/s | Seeds above 1.1 | Seeds below 0.95 |
|---|---|---:|---:|
| None | 1,541 to 1,876 | 6 | 0 |
| The entry's own load counts half | 1,498 to 1,893 | 3 | 0, but one had failed saves after the overload |
| Full load at ticks of 45 ms instead of 30 | 1,663 to 2,017 | 14 | 0 |
| At least 48 credits instead of 32 | 1,784 to 2,020 | 0 | 4 |
| At least 64 credits | 1,954 to 2,061 | 0 | 19 |
| Credits rise by a constant under congestion | 1,531 to 1,897 | 3 | 0 |
| The same, and a loop asks its peers to space their frames by its timer's lag | 1,755 to 2,002 | 0 | 1 |

None is in the product. The last is the most promising, but it also delays Raft's messages by up to 24 ms. It needs measurements on real machines,
where [a version that passed the simulation](../flow-control.md#what-went-wrong-on-the-way) once collapsed.

**Fix.** [Credits follow the wait](../late-shedding.md#credits-that-follow-the-wait). The closed loop rose from about 1,500 to 1,940 saves/s, and the test has both limits again.
