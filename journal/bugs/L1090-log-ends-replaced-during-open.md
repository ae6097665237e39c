# L1090: A file of log ends that was replaced during its open stayed unused

**Found by** an independent tester of the fix for [P1040](P1040-reopening-delays-commits.md), a model, on real processes. That fix caused it, and no release has it. **Fixed.**

**Symptom.** On a volume whose opens took 0.1 s, another file was moved to the path while the node was reopening it. From then on, a copy of the data directory from just before a kill was not recognized. With two such copies beside a lagging replica, a commit was lost in three of three runs.

**Cause.** `LogEndWitness` read the path's file key after the open. So it held the old file's descriptor with the new file's key, and every later comparison matched.

**Fix.** It reads the key before the open. A replacement at any later moment then differs from it. The creation of the file costs one more open.

**Test.** `LogEndWitnessTest#followsAFileThatIsReplacedDuringItsOpen`.
