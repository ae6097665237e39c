# L870: An oracle that was elected again kept its clock's jump, and lost the record of it

**Found by** an independent tester, a model, on real processes. It was a hole in the fix of [L303](../wrong-clocks.md), which is in no release. **Fixed.**

**Symptom.** Three nodes started with clocks 8 h ahead. The first leader of the oracle was cut off as it sent the entry with the jump, and was elected again before a successor had proposed a ceiling.
About 15 s after their creation, a value with a TTL of an hour was deleted, and a staged transaction timed out.

**Cause.** A leader moves its clock at once, and keeps the record of the jump in a `ClockHistoryWriter` until that is replicated. Stepping down discarded the writer, but not the clock, which only the next applied entry would have reset.
The same replica then saw no lag, and replicated the jumped ceiling without a jump. Skips and the removal of a lag could lose their records in the same way.

**Fix.** One rule covers them all: a leader that steps down takes the clock that its followers have, which is the last applied ceiling plus the monotonic time since.
Setting it to the ceiling alone would have made a leader that was cut off for two seconds see a downtime.

**Test.** `ClockJumpTest#valueOutlivesJumpOfLeaderThatIsElectedAgain`, with the mutant `lifetime-deposed-clock`.
