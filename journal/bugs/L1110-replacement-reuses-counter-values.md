# L1110: A replacement reused counter values that the replaced directory already had

**Found by** an independent tester of the fix for [L950](L950-put-back-after-a-short-recovery.md), a model, on real processes. **Fixed.**

**Symptom.** One of two nodes could not write its outside counter for its last 3 s. An empty replacement acknowledged a commit, and was killed within seconds. The first directory was put back, and counted as current. With the other disk wiped, the commit was lost in two of two runs.

**Cause.** A replacement continues from the outside counter's value. The replaced directory can be ahead of that: by one after a kill during an increment, and by more after failed writes. So the replacement's first increments did not pass it.

**Fix.** The first increment of an old or empty directory adds 2^32, which equals 34 years of ordinary increments. The dormant groups keep the earlier value as their base, so the replaced directory stays current for them. No format changes.

**Cost.** If a kill separates that increment's writes, the outside counter has missed more than one. The next start then counts its replicas as unverified or relocated, most of which are lost anyway.

**Test.** `RollbackDetectorTest#recognizesAReplacedDirectoryThatWasAheadOfTheWitness`, with the mutant `rollback-takeover-increment`.
