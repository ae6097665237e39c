# L311: after an accepted loss, a standby's shard skips the rest of its load

**Found by** an independent tester, a model, on real processes of 0.8.0. **Fixed.**

**Symptom.** A shard returned to the middle of its first load. `follow` and `promote` succeeded, with 55% of the records.

**Cause.** One shard's position counted as proof that all were loaded. `restore` had the same inference from one finished shard, and a running load continued with its next page after a loss. The follower's periodic copy of the retention could also give a half-loaded shard a position.

**Fix.** Only a shard's own position or end shows that it is loaded, and any other shard is loaded again. The requests that end a load carry the shard's loss term from before the first page, and the leader ignores them if that has changed. A promotion also keeps the timestamp of any shard, in case shard 0 has lost it.

A replicated count of pages was rejected: it changes the state, and a second follower's pages would hide the missing ones.

**Cost.** A rerun after an interruption between the first and the last shard's end reads the backup again. The check of the loss term needs cluster version 2, so no load begins at version 1: `restore` refuses, and `follow` waits for the finalization. Comparing the map's loss version before and after the load would work at version 1, but not if the command is killed in between. A cluster of 0.8.0 is restored with the command of 0.8.0.

**Test.** `ArchiveTest#shardWithoutAPositionIsLoadedAgain`, `#restoreDoesNotFinishAShardThatHasLostPages`, `#standbyAtVersion1WaitsForItsFinalization`, and `StandbyTest#loadDoesNotEndAfterADataLoss`.
