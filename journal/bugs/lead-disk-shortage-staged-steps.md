# Lead: a nearly full disk and staged steps

**Found by** an independent tester, a model, by reading.

**How it showed.** Reproduced in a scenario: below the disk reserve, a commit that listed its staged put inline got `DISK_FULL`, while the same commit with the digest passed. The lead's second half is true too: adds are admitted beside any staged step.

**Cause.** `DiskShortage` judged a step by the form in which the commit listed it.

**Fix.** The home and the participants count an inline step as staged if it is. The second half is left as it is, and is no bug: the home's record does not say whether a staged step is a delete, and a staged commit must pass. Such an add is applied exactly, a delete of an absent key admits the same adds, and half of the reserve stops all writes.

**Tests.** `StagingTest#stagedPutCommitsInlineBelowTheDiskReserve` failed before the fix.

**A regression of that fix.** An independent tester of the fix, a model, halted two of three nodes with one commit. The participant digested the step in place, which needs a byte
array, and a frame from another node is in direct memory. The check of a foreign snapshot used the same method. It now digests a decoded copy. The scenarios had delivered
every message in a byte array; they now use direct memory, and the test above failed with that until this fix.

**Cost.** A copy of each such step, only below the reserve or for a foreign snapshot.
