# P3: an upgrade aborted the staged saves of a once restored cluster

**Found by** an independent tester of the operator's tools, a model.

**How it showed.** After the upgrade of a cluster that 0.1.0 or 0.2.0 had restored, 19 of 20 staged saves with a `check_range` aborted with `SNAPSHOT_EXPIRED`.

**Cause.** The commit applied the residue test to snapshots from before ticks had a residue.

**Fix.** A staged step is tested when it is staged, and no longer at the commit, also if the commit lists it inline.

**Tests.** `RestoreTest#conditionThatEarlierReleaseStagedCommits` failed before the fix.

**Cost.** A foreign snapshot that 0.3.0 or 0.4.0 staged, in a transaction that is open during the upgrade, is not tested. An unstaged snapshot of such a cluster still expires at the upgrade.
