# H330: The documented rolling restart fails saves at the peak (partly open)

**Found by** an independent tester, a model.

**Symptom.** On 15 machines at 40,000 saves/s, the third of three drains failed 13,344 and 51,832 saves in two runs. It gave the hottest shard to the node that had restarted just before.

**Cause.** A node that restarts under load is ready before it has compiled a leader's code and filled its record index. It leads nothing, so it reported the lowest load, and a drain ignored slow start.

**Fix.** Each process reports its slow start, and one function chooses every successor with it. A drain waits for up to 105 s until no voter is in slow start, and meanwhile only warms that voter up. See [successors.md](../successors.md).

**Cost.** Under load, the second and third drain of a shard's replicas each take about a minute. A Kubernetes update waits 60 s for each pod instead of 10.

**Tests.** `RollingRestartTest#failsNoRequestWithADrainBeforeEachStop` and `#givesTheViralCounterToTheOlderProcessAtASignal` fail without the fix. `cedartx drill restart` now restarts all nodes.

**Open.** One of two runs of the final build on 15 machines still failed 11,078 saves, and every run on three two-core machines failed some. Restarts without a drain cannot wait: `RollingRestartTest#failsNoRequestWithoutDrains` is the expected failure.
