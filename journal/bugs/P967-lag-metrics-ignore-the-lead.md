# P967: the standby's lag stays at zero while the primary's timestamps are ahead

**Found by** a model, as a lead. **Fixed** for clocks that have been corrected.

**Symptom.** On real processes, a primary started with its clock 8 h in the future, which was then corrected. 30 s after its follower was killed, the standby reported a lag of 1 ms, and with the fix 32 and 36 s. `cedartx_backup_restorable_end_seconds` was 8 h in the future, so neither `CedartxStandbyBehind` nor `CedartxBackupStale` would fire.

**Cause.** Both metrics compared a timestamp with a wall clock.

**Fix.** Both subtract the lead that the primary's latest correction implies. The backup has the clock history already. The follower reads it from the archive, and adds that correction to the request that it sends each minute. The shards store it, from cluster version 2 on.

| Choice | Why |
|---|---|
| Not: the time since the position last advanced | It misses a standby that falls behind slowly, and restarts with the node |
| Not: extrapolate the highest position at 90% of the monotonic time | A downtime of the primary consumes its lead, which would look like a lag for days |
| A negative lead is ignored | A wrong forward step of the clocks would hide the lag. Timestamps that trail still overstate it, as before |

**Cost.** One field in a request and in each shard's state, and one more read of the archive each minute. A wrong backward step of the primary's clocks now shows as a lag, and as a stale backup. Clocks that are ahead and not yet corrected still hide the lag.

**Tests.** `StandbyTest#lagExcludesTheLeadOfThePrimarysTimestamps`, `#version1StoresNoCorrection`, and `ArchiveTest#metricsOfBackupAndStandbyGetTheLeadOfTheTimestamps`.

**Expected failures.** `StandbyTest#lagGrowsWhileThePrimarysClocksAreAhead` and `#lagGrowsAtVersion1AfterThePrimarysClocksAreCorrected` get a lag of 1 ms after 100 s without a batch. Their control is the first test above, in which the shard stores the correction.
