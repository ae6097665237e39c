# L1110: A replacement reused counter values that the replaced directory already had (open)

**Found by** an independent tester of the fix for [L950](L950-put-back-after-a-short-recovery.md), a model, on real processes. It is the rest of that bug.

**Symptom.** One of two nodes could not write its outside counter for its last 3 s. An empty replacement acknowledged a commit, and was killed within seconds. The first directory was put back, and counted as current. With the other disk wiped, the commit was lost in two of two runs.

**Cause.** A replacement continues from the outside counter's value. The replaced directory can be ahead of that: by one after a kill during an increment, and by more after failed writes. So the replacement's first increments did not pass it.

**Attempt, reverted.** In d00a53dc, the first increment of an old or empty directory added 2^32, which equals 34 years of ordinary increments. The tester's case passed. The next tester, also a model, showed on real processes that this was worse:

| History | With the attempt | Without it |
|---|---|---|
| A rehearsal on copies wipes its nodes in turn. Its directories later replace the real ones, and the last node is wiped | Their counters stay ahead for good, and the cluster serves an old value (4 of 4 runs) | It refuses service |
| The real directory returns after a start without its volume, and is killed in its first increment | Its current replicas count as relocated, and the shard waits for an operator (2 of 2) | It serves |
| The replaced directory is itself a replacement that never wrote the outside counter | Both add the same step to the same base, and the commit is lost (2 of 2) | Not run |

So no size of a step works: the counter orders directories only while they share one history.

**Fix to try.** Each takeover writes a random epoch beside the counter, and a directory with another epoch is old, whatever its value. That changes the counter's format, which 0.8.0 must still read after a rollback.

**Extent.** The replacement must be killed before it has caught up with the missed increments, at four a second. With a lead of one, about 25 attempts showed no loss.

**Expected failure.** `RollbackDetectorTest#recognizesAReplacedDirectoryThatWasAheadOfTheWitness`.
