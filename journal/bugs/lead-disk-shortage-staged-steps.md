# Lead: a nearly full disk and staged steps

**Found by** an independent tester, a model, by reading.

**How it showed.** Reproduced in a scenario: below the disk reserve, a commit that listed its staged put inline got `DISK_FULL`, while the same commit with the digest passed. The lead's second half is true too: adds are admitted beside any staged step.

**Cause.** `DiskShortage` judged a step by the form in which the commit listed it.

**Fix.** The home and the participants count an inline step as staged if it is. The second half is left as it is, and is no bug: the home's record does not say whether a staged step is a delete, and a staged commit must pass. Such an add is applied exactly, a delete of an absent key admits the same adds, and half of the reserve stops all writes.

**Tests.** `StagingTest#stagedPutCommitsInlineBelowTheDiskReserve` failed before the fix.

**Cost.** None.
