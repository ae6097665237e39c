# W670: `--at` includes later commits after several steps of the clocks

**Found by** an independent tester, a model, as a remainder of W630. The fix of [L303](L303-start-with-future-clocks.md) introduced it: in the first case below, 0.8.0 is right.

**How it showed.** `export --at` exited with 0, and included a commit of 15 s after its time. In one case, clocks were an hour behind, and were corrected in three steps. In the other, they stepped back twice, and were corrected at once. Each showed in 2 of 2 runs.

**Cause.** `ClockHistoryWriter.revokeCorrection` compares one forward step with half of the newest backward step, and examines no other.

**Fix.** The history has a stack of up to eight backward steps, each with the part that has been undone. A forward step undoes the newest first, and passes the rest on. Whenever it leaves a step of a minute or more at least half undone, the dates since that step become uncertain. Small backward steps within a day add up.

Summing the corrections needs no new state, but a gradual correction pushes the backward step out of their list of 32, and a downtime adds none. Dropping the comparison is simpler, but any later downtime would make `--at` refuse the whole period. A downtime still undoes only recent steps; a step of running clocks now undoes one of any age.

**Test.** `ClockJumpTest.datesAreUncertainIfSlowClocksAreCorrected`, with 1, 2, 3 and 100 steps, and with restarts.
