# P405: Excess blind writes of a hot key abort as `UNAVAILABLE`

**Found by** an independent tester, a model.

**Symptom.** 3,000 closed-loop writers put the same two keys with `any`. 65 to 88% of the commits waited for their whole timeout and aborted as `UNAVAILABLE`, instead of getting `OVERLOADED`, in 3 of 3 runs.

**Cause.** By reading, only reruns have a bounded queue. `Validation.waitForBlockers` queues any number of blind writers, and `CreditQueue.extendCredits` keeps admitting them, since no loop is congested.

**Fix.** A validation that still waits in a key's queue shortly before its deadline gets `OVERLOADED` with `contended_key`. That needs evidence of contention: the key has been written since the wait began, and others wait too. So the wait for a stalled disk or a dead home still ends as `UNAVAILABLE`.

A refusal on arrival would be quicker, but needs the rate of the key, which a first burst has not shown yet. Any fixed length would refuse bursts that commit in time today. That was not built.

**Test.** `BlindWriterOverloadTest` was the expected failure, with 452 aborts of 500 puts. The tester's runs were not repeated.

**Cost.** A write that would have got its turn in the last second of its timeout is refused. Each tick visits the waiting validations.
