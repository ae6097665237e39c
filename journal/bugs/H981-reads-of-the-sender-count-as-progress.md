# H981: a move kept a target that accepted snapshot offers but received no chunk

**Found by** a tester, on real processes at 311584e7. **Fixed.** It was a gap in the fix of [H15](H15-membership-changes-do-not-end.md); 0.8.0 detects no stall at all.

**Symptom.** The target of four rebuilds got no frame above 20 kB, as behind a path MTU black hole. With `--rebuild-delay=50s`, the moves kept it for all 220 s of the run, although a healthy node could take them. Their shards stayed at two live replicas.

**Cause.** `SnapshotSender` recorded progress for each chunk that it read. A transfer without acknowledgments ends within 30 s, and its retry reads the first window again.
That restarted the timeout of `StallDetector`, which therefore never expired with a rebuild delay well above 30 s, such as the default. The earlier tests used a short delay.

**Fix.** Only a chunk that the learner acknowledges is progress. The time for which a snapshot waits for its sender suspends the timeout: in the queue, during a verification, and while no message is unacknowledged, as under the move rate.

The first idea was to keep counting verification steps and waits in the queue as progress. By the code, that keeps the bug under load: two retries from one node queue behind each other, and each wait would restart the timeout.

**Cost.** One map update per tick for each snapshot that waits for its sender, and none for a save. No format changes.

**Tests.** In `BlockedMoveTest`, `choosesAnotherTargetIfLearnerReceivesNoChunk` (mutant `membership-stall-read-progress`) and `keepsTheTargetWhileTheSenderDelaysAChunk` (`membership-stall-sender-delay`). No test has a long verification or a long wait in the queue.
The tester's script passes once in each of its two modes: all shards had left the dead node 67 s after the fault with dropped frames.

**Not covered.** A target that acknowledges the first chunks of every retry, and never the rest, still counts as progressing. A high-water mark would detect that, but would also abandon a large shard's transfer that restarts near its end.
