# P940: Commits that waited for a stranded intent made another key refuse its writers

**Found by** an independent tester of the fix for [P900](P900-late-refusal-becomes-unknown.md), a model, on real processes. That fix caused it, and no release has it. **Fixed.**

**Symptom.** Ten commits a second named a blocked key, and also put an almost idle one. Over a third of the other puts of that second key got `OVERLOADED`.

**Cause.** A waiting validation counted as a writer of all its unconditional keys. One that waits for an old intent has given up its claim, so it delays nobody there, but it stayed in the estimate of the wait.

**Fix.** It leaves the queues of the keys that this intent does not hold. Leaving all of them was the first design, and failed in P900: under an overload of two keys, intents grow old without any outage.

**Test.** `DeadShardIsolationTest#blockedCommitsMakeNoOtherKeyRefuseItsWriters`, with the mutant `queue-parked-writer`.
