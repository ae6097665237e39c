# L859: a single founder's copy from release 0.2.0 served its old data

**Found by** a reader of the fault model, a model. It was part of [L24](L24-undetectable-rollbacks.md). **Fixed.**

**Symptom.** A one-node cluster of 0.1.0 or 0.2.0 grows. A copy from before that starts at a location without the peers file, and serves alone.

**Cause.** A directory that named no peers file needed none, so that such a cluster could be upgraded unaided.

**Fix.** A sole voter always waits for a complete peers file. Its log says how to create one if no node has ever joined. That deletes a special case.

**Test.** `FounderCopyTest#directoryOfRelease020WaitsForTheOperatorToCreateTheFile`, with the mutant `founding-growth-record-unconfirmed`.

**Cost.** The upgrade of a one-node cluster from 0.1.0 or 0.2.0 has one manual step.
