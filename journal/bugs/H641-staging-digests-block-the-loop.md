# H641: digesting large staged steps deposes their leaders

**Found by** an independent tester, a model, who reproduced what the [fix of H3](H3-hashing-blocks-the-loop.md) had left.

**How it showed.** With only the C1 compiler, which has no intrinsic for SHA-256, one staging request of 31 MiB caused an election storm. The same steps in a commit caused no election.

**Cause.** The home leader digested all steps on its loop, and so did each participant, again after every resend. The home did it once more for a commit that repeated the staged steps inline.

**Fix.** From 2 MiB on, `DigestComputation` computes these digests on the workers of point loads, in consecutive tasks. That precedes every decision about the call, so it equals a delay in the network.

Four transactions in each row, on three nodes of a saturated machine. The runs did not alternate.

| The commit lists | | Seconds for both requests | New terms in 4 groups |
|---|---|---|---|
| Digests | Before | 4.9, 8.4, 25.5, 11.9 | 6, 19, 88, 31 |
| Digests | After | 4.9, 3.7, 3.0, 3.1 | 0 |
| The steps | Staging fixed | 7.6, 9.7, 9.2, 13.0 | 5, 18, 8, 21 |
| The steps | After | 8.1, 8.9, 7.3, 5.9 | 0 |

**The last case.** The loop still digested the repeated steps of a commit that arrived before their staging had finished, since the decision was made at its arrival. It is now made where the digests are needed, after every wait. No real cluster was run for this case.

**Cost.** A round trip to a worker for each 2 MiB. A large commit that repeats staged steps holds a copy of them until they are digested. A small staging request allocates a few more lists.

**Tests.** `ProducedSizeTest.largeStagedStepsAreDigestedOffTheLoop`, `repeatedStagedStepsAreDigestedOffTheLoop` and `commitThatOvertakesItsStagingIsDigestedOffTheLoop`.
