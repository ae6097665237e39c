# L873: One node's wrong clock deleted the export of its discarded commits

**Found by** an independent tester, a model, on real processes. **Fixed.**

**Symptom.** A lost node returned with a clock 30 days behind, and wrote its discarded commits to a file that was to stay for 14 days. When the clock was corrected 5 s later, the node deleted the file, which was their only copy.

**Cause.** The file's age was the node's wall clock minus the time in its name. This was the last lifetime that read a single wall clock.

**Fix.** The age is the time for which the node has run, by its monotonic clock. It is stored every 10 minutes in the name of an empty file, so that storing it is one rename.

| Not chosen | Why |
|---|---|
| The cluster's timestamps | A loop that has just returned, or leads nothing, may know none |
| Detecting steps of the wall clock | A correction at a reboot looks like a downtime |

**Cost.** The export stays longer by the node's downtime, and by up to 10 minutes for each restart. An export from release 0.8.0 starts at age 0, so it can reach 28 days.

**Test.** `ReplicaExportTest#exportsTheDiscardedCommitAndDeletesItLater`. It used to expect the deletion after a step of one clock, which is this bug. It now demands that the file survives such a step, that the age is stored, and that the deletion follows at 14 days.
