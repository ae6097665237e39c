# H852: a shard waits if a voter loses its disk after a demotion

**Found by** earlier reviews, by models ([outages-without-an-operator.md](../outages-without-an-operator.md)), as a part of [H17](H17-stalls-for-safety.md). **Open.** Safety requires the wait for an empty disk.

**Symptom.** C is demoted and down. B returns with an empty disk or a recognized old copy. A has every commit of the two voters, but waits for C.

**Why no process may serve.** The running processes have the same disks, outside counters and messages in both histories. The second has one lost disk, which a group must tolerate.

| History | Serving is |
|---|---|
| A is cut off from t on, and B is wiped | Safe |
| A is cut off from t on. C returns, is trusted, and commits with B. C stops, and B is wiped | A loss |

One intact disk of three is also no majority, so the brief does not demand service here. [Disk evidence](../disk-evidence.md) has the options for a recognized copy, of which a safe one was not built. Release 0.8.0 served beside such a copy, and the fix of L310 removed that rule, so this half is a regression in availability.

**Test.** `KnownOutagesTest#servesReadsIfDiskIsLostAfterTheDemotionOfADeadNode` is an expected failure.
