# L1130: The last list of dormant groups never ended

**Found by** an independent tester, a model, on real processes. The fix of [H65](H65-one-counter-for-all-groups.md) caused it, and no release has it. **Fixed.**

**Symptom.** One of three nodes started on an empty directory, and recovered fully. Its first directory was put back, and counted as current for one or two of its three groups, in six of six rounds. The tester could not lose a commit that way, since the groups' other rules refused service.

**Cause.** The list follows the counter in the outside file, which is overwritten in place. An empty list writes nothing, because the old list's checksum was meant to cover the counter, and so to fail after the next increment. But the counter ends with its own CRC, and a CRC over such bytes is a constant. So the old list stayed valid beside every counter.

**Fix.** The list's checksum covers the counter without its CRC. Writing an empty list would have missed the writers that know of no list: release 0.8.0 after a rollback, and the target of a move.

**Test.** `RollbackDetectorTest#recognizesEveryReplicaOnceTheLastDormancyHasEnded`, with the mutant `rollback-dormant-checksum`.

**H1131, caused by this fix, and fixed.** The next tester, also a model, killed two wrong directories between the inside and the outside write of an increment, and restarted them. The real directories were then old for every group, and the shards waited. A start read the list only if the outside counter equaled its own, and the constant checksum had hidden that. It now also reads the list if it is no old copy and exactly one increment ahead. That equals a kill just before the increment, since a replica answers only after it. The test is `keepsADormantGroupAfterAKillBeforeTheWriteOfTheWitness`.
