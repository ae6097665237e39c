# L801: A feed expires on a nearly empty disk if one event loop has all writes

**Found by** an independent tester, a model, on real processes. The fix of [H332](H332-lagging-feed-fills-disk.md) introduced it, and it is in no release. **Fixed.**

**How it showed.** A node with eight loops and a disk of 6 GiB took 10 MiB/s on one partition. The feed of a paused consumer expired after 120 s for lack of space, with 87% of the disk free and 471 s left.

**Cause.** Each loop multiplied its own write rate by the number of loops. The busy one so overestimated the node's rate eightfold, and the idle ones saw none. Every measurement had used an even load.

**Fix.** `NodeWriteRate` sums the loops' rates.

**Test.** `NodeWriteRateTest` checks the sum. No test in CI has the whole scenario.
