# H761: Nodes and clients shed saves that had most of their timeout left

**Found by** earlier runs on real machines, as a part of [H16](H16-slow-node-beside-weak-peer.md): a step to the peak, a cut link, a stalled disk and the end of a power cut. **Fixed.**

**Causes.** A loop forecast half a second of growth over 6 s. Its overload then lasted until a whole second had no refusal, which its own short queues prevented. The Java client's window lasted longer still.

**Fix.** [late-shedding.md](../late-shedding.md) has the rule, the other options and the costs.

**Tests.** `OverloadTest#failsNoSaveOfABurstThatItCanServeInTime`, `#failsNoSaveWhenTheLoadStartsOnIdleAndColdNodes` and `#failsNoRequestNearCapacityWhenOneDiskStalls`; `OverloadDetectorTest`; `OverloadWindowTest#endsOneSecondAfterTheLastRefusal`.

**Changed tests.** `OverloadDetectorTest` asserted the old thresholds, and is rewritten. `DispatcherTest#shedsLoadAfterOverloadAndRecovers` expected shedding 20 s after the last refusal, which is this bug. Its helper now stops the clock when the calls have ended, and its assertions are unchanged.
