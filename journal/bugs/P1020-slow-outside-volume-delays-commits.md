# P1020: A slow outside volume that writes through delayed every commit

**Found by** an independent tester of the fix for [L24](L24-undetectable-rollbacks.md), a model, on real processes. That fix caused it, and no release has it. **Fixed.**

**Symptom.** The outside directory was on a volume with 0.1 s of latency, mounted with `sync`. The mean commit took 0.6 s instead of 0.04 s, without a warning.

**Cause.** Each frame waits for the write of its [log end](../outside-log-ends.md), which was assumed to reach only the page cache. Only a write of over 0.5 s was abandoned.

**Fix.** After 16 writes in a row of 10 ms or more, the loop warns, and then writes only once a minute until a write is fast. One slow write suspends nothing, since a busy machine has those, and each suspension reopens L24.

**Cost.** On such a volume, a copy from just before a kill is not recognized, as in 0.8.0. A volume that is faster than 10 ms still adds its latency to each frame.

**Test.** `LogEndWitnessTest#suspendsItsWritesOnlyWhileAllAreSlow`. The tester's script passes.
