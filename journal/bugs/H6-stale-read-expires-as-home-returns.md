# H6, variant: an `allow_stale` read of one key expires as the home returns

**Found by** an independent tester of the core, a model, in release 0.6.0.

**Symptom.** A counter had undecided intents for over 60 s, and later adds. When the home returned, 4 to 28 reads of that key alone got `SNAPSHOT_EXPIRED`, in each of 4 runs. After a 10 s outage, none of 7,200 did.

**Cause.** The intents resolve between `offerStaleSnapshot` and the repeated read, so `KeyRead.isSnapshotRetained` is false. `DistributedRead` passed the refusal on.

**Fix.** When an offered snapshot expires, the entry node starts the read over at a fresh snapshot, within the same deadline. Each attempt is a new `DistributedRead`, so a late reply to an earlier attempt is ignored even if both use the same snapshot. The refusal is final once the snapshot that expires is no higher than the previous one. That ends the [case with another changed or absent key](H6-stale-read-expires.md), which stays open.

**Tests.** `LongOutageReadTest#retriesReadIfIntentResolvesAfterStaleOffer`, with one shard and with two, and `#retriesReadOnceIfSameSnapshotExpiresAgain` failed before the fix. With it, all 7,200 reads of the tester's script succeeded, in one run on six processes.

**Cost.** In the open case, a read waits twice for 250 ms instead of once before `SNAPSHOT_EXPIRED`. If its timeout is too short for both waits, it times out instead.
