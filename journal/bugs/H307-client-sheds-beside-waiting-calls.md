# H307: The Java client sheds healthy requests beside calls that wait

**Found by** an independent tester, a model.

**Symptom.** After an overload, and while other shards were down, the client shed 33 to 47% of the commits of healthy shards for at least 55 s, in 3 of 3 runs. With 50 waiting watches, 2 s of `OVERLOADED` made it shed 100 of 100 later reads, in 3 of 3 runs.

**Cause.** `OverloadWindow` counts a node's outstanding calls, also the watches and those that wait for a dead shard. They fill the window, so few or no calls are sent whose success would widen it.

**Fix.** A window [ends 1 s after the last refusal](../late-shedding.md), whatever is outstanding. The tester's runs were not repeated.

**Test.** `WaitingCallSheddingTest`. It shows the case of watches, not that of commits.
