# H1120, H1121: The real directory becomes an old copy for groups in which no wrong one took part (open)

**Found by** an independent tester of the fix for [L1100](L1100-replacement-overwrites-log-ends.md), and again by another, both models, on real processes. They are the rest of [H65](H65-one-counter-for-all-groups.md), and older than that fix. Each errs on the safe side: with two such nodes, a shard waits for the operator although its data is intact.

| ID | History | Cause | Fix to try |
|---|---|---|---|
| H1120 | A start on an empty directory. The real one returns, and is killed or stopped during its first start | A directory that is old for any group deletes its logs' IDs at once, and records the new ones only after their replay. The next start finds a log without its ID | Record the discarded ID in the loop's counter in the same step |
| H1120 | A kill inside the first increment of the wrong directory, or of the returned real one, which a later tester showed | The outside counter has no list of dormant groups yet, or is one behind a directory that is partly old. The next start builds or reads none | Keep the list inside the data directory too |
| H1121 | Two different empty directories, as when a container starts twice without its volume | The outside counter has one base value for its dormant groups, which the second replacement overwrites | A base value for each group, which needs a new format of that file and more slots of log ends |
| H1121 | A copy from just before a kill | Its counter equals the outside one. So only its log is marked, and no group becomes dormant | Dormancy for logs too |

**Not tried.** They were found in the last hour before the release. Three of this mechanism's recent fixes had caused a new bug, and a mistake here turns an outage into a loss.

**Expected failures.** `RolledBackLogTest#acceptsTheDormantGroupsAfterAnInterruptedStart` and `RollbackDetectorTest#acceptsAReplicaInWhoseGroupNeitherOfTwoReplacementsHasTakenPart`. The cases of the copy and of the first increment have none.
