# H902: Commits that wait for one stranded intent saturate a healthy shard's loop

**Found by** an independent tester, a model, who attacked the rule of [stalled requests](../stalled-requests.md). The bug is older than that rule.

**Symptom.** 60 commits a second, each of 301 steps, named one blocked key. Commits of another partition of that shard then took 2 to 5 s or failed, in 2 of 2 runs.

**Cause.** Every 250 ms, the sweeper resumes the waiters of an old intent, and each validation visited all of its keys again. `RequestIsolationTest` could not see that, since the simulation charges no time for it.

**Fix.** A validation with over 8 keys or 16 KiB goes straight back to its wait while that intent stays. A smaller one still starts over, so that it reports a conflict on another key at once.

**Test.** `DeadShardIsolationTest#largeBlockedCommitDoesNotStartOver`.

**Cost.** Such a large commit times out although another of its conditions has failed meanwhile. The tester also noted that the cached keys of waiting validations are charged to no budget. That was not changed.
