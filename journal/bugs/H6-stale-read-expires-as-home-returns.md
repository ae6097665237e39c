# H6, variant: an `allow_stale` read of one key expires as the home returns

**Found by** an independent tester of the core, a model, in release 0.6.0.

**Symptom.** A counter had undecided intents for over 60 s, and later adds. When the home returned, 4 to 28 reads of that key alone got `SNAPSHOT_EXPIRED`, in each of 4 runs. After a 10 s outage, none of 7,200 did.

**Cause,** by reading. The intents resolve between `offerStaleSnapshot` and the repeated read, so `KeyRead.isSnapshotRetained` is false. `DistributedRead.receiveRefusal` passes the refusal on.

**Fix.** None was attempted; the bug is open. The read could restart at a fresh tick.

**Test.** None. `LongOutageReadTest` shows only the [case with two keys](H6-stale-read-expires.md).
