# H314: late copies of `decommission`, `configure`, `drain --cancel` and a restore undid their reversals

**Found by** an independent tester, a model, on real processes of 0.8.0. A node was removed after `--cancel` had succeeded, `--max-moves` returned to 0, a drained node led again, and shards of a cluster in use began a restore that had been refused.

**Cause.** A membership command got its base version when it arrived, and the settings ignored that. A cancellation that found nothing to cancel left no trace. A drain and a restore's beginning had no order at all.

**Fix.** A membership command names the map version that the command saw. Each answer raises the version of its node or of the settings, also a refusal, which covers a refused `upgrade finalize` too. A drain is ordered by the node's uptime in a status that the command has fetched. A restore's beginning and cancellation are ordered by an oracle timestamp. See [the rule for late requests](../late-requests.md).

**Cost.** A command that changes nothing, or is refused, makes a new map version. Two commands for one node or for the settings can conflict, and the command then repeats itself up to five times.

**Tests.** `LateAdministrationTest`, `PausedAdministrationTest`.

**Left.** The restore's part needs cluster version 2.

**Expected failure.** `PausedAdministrationTest#keepsARestoreCancelledBeforeTheUpgradeIsFinalized` shows that part. Its assertion holds at version 2, with timestamps. A node of 0.8.0 also obeys a late drain. That has no test, because the simulation runs only this release's code, and no change here can alter that node.
