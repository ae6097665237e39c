# H513: A new cluster of version 2 had a checkpoint of version 1

**Found by** seed 1089 of the simulation at `b7d8525e`, the only failure among seeds 451 to 4,450.

A node that was upgraded to the test release, which has dropped version 1, stopped at every start: "group 0 has data of cluster version 1".

**Cause,** from the trace. A cluster is founded with version 2 already *completed*, but each group starts at version 1 until its first leader raises it. A checkpoint of the first entry therefore has version 1. Release 0.9.0 supports both versions, so only its successor is affected.

**Fix.** A group's first periodic checkpoint waits until the group has the completed version. Its entries before that hold no data, so any release can replay them.
Founding a cluster with an incomplete version would have worked too, but every new cluster would then report an upgrade in progress.

**Test.** `UpgradeTest#startsALaterReleaseOnANodeThatStoppedDuringTheFounding`, with the mutant `upgrade-first-checkpoint`.
