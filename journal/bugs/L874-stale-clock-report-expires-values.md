# L874: A node that had led nothing for a while deleted values early

**Found by** an independent tester, a model, on real processes. It was a hole in the [handling of wrong clocks](../wrong-clocks.md), which is in no release. **Fixed.**

**Symptom.** A node was drained while all clocks were behind for 300 s, so the timestamps lost 30 s. A value with a TTL of 29 s was written, the clocks were corrected, and the drain was cancelled. The value was gone after 7.5 s.

**Cause.** A loop refreshes its copy of the clock's history only while it needs it. It trusted that copy up to the copy's timestamp plus the monotonic time since, on the assumption that only a jump takes timestamps past that.
But a jump that ends a lag only brings them back to it.

**Fix.** A copy is extrapolated for at most two refresh intervals, which are 2 s in a small cluster. Beyond that, no lifetime ends until a new report arrives. A value can so still end early by the lag that arises in that time, which is 200 ms if the timestamps lose 10%.

**Cost.** A loop that starts to lead expires nothing until its first report, one round trip later.

**Test.** `ClockJumpTest#valueOutlivesJumpAfterALagThatItsShardHasNotLearned`, with the mutant `lifetime-stale-report`.
