# P405: Excess blind writes of a hot key abort as `UNAVAILABLE`

**Found by** an independent tester, a model.

**Symptom.** 3,000 closed-loop writers put the same two keys with `any`. 65 to 88% of the commits waited for their whole timeout and aborted as `UNAVAILABLE`, instead of getting `OVERLOADED`, in 3 of 3 runs.

**Cause.** By reading, only reruns have a bounded queue. `Validation.waitForBlockers` queues any number of blind writers, and `CreditQueue.extendCredits` keeps admitting them, since no loop is congested.

**Fix.** `WriterQueues` counts a key's waiting writers without a condition, and measures the time between its writes. A new one gets `OVERLOADED` with `contended_key` if it would wait for over half of its timeout. That needs two recent writes as evidence, so the wait for a stalled disk or a dead home still ends as `UNAVAILABLE`. The first fix, a refusal shortly before the deadline, [was worse than the bug](P900-late-refusal-becomes-unknown.md).

**Test.** `BlindWriterOverloadTest` was the expected failure, with 452 aborts of 500 puts.

**Cost.** A burst that would have committed in the second half of its timeout is partly refused. Writers that arrive before the key's rate is known can still time out.
