# H311: a standby whose follower stopped in a file that was then pruned cannot be promoted

**Found by** an independent tester, a model, on real processes of 0.8.0. **Partly fixed.**

**Symptom.** After a SIGTERM within a file, and the pruning of that file, `promote` advised two times in turn, and refused both.

**Cause.** Shards apply a window independently, and a promotion needs the changes between the lowest and the highest position.

**Fix.** A terminated follower first completes its window. After a kill or a crash the bug remains, if no follower runs for `--keep`, or if that file is damaged later. The message then advises `restore`. After a pruning, that has newer commits than the standby.

| Option for the rest | Why it was not built |
|---|---|
| Stage each window in the shards before any applies it | Replicates every change twice, and the standby already falls behind at the peak rate |
| Return the leading shards to the lowest position | They have collected the earlier versions, and have no way to remove rows and outcomes |
| Keep the window's files on the follower's machine | The promotion may run elsewhere, and the copy would outlive deletions |
| Let the standby hold back the pruning | Standby commands only read the archive, and deleted data must leave it in time |
| Load the newer full backup over the standby | A load only adds rows, so deleted keys would stay and counters would count twice. With a command that empties a shard, it equals `restore` into a new cluster |

**Cost.** The follower takes up to 50 s to exit.

**Test.** `ArchiveTest#terminatedFollowerCompletesItsWindow`. `#standbyThatStoppedWithinAPrunedFileCanBePromoted` is expected to fail.
