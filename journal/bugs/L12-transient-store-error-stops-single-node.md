# L12, in the store: transient read errors stopped a single node until the operator accepted a loss

**Found by** an independent tester of the fix for [L12](L12-refused-start-cuts-log.md), a model. Release 0.4.0 has it too.

**How it showed.** Reads of table files or blob files failed during one start of a single node. Later starts, with a healthy disk, never became
ready. No data was lost: `trust-disk --accept-data-loss` served everything again.

**Cause.** The mark of a damaged replica ends with a snapshot, which nobody sends to an only replica.

**Fix.** `ReplicaLoader` reads all rows of such a replica at each start, and removes the mark if that succeeds. A replica with peers keeps
its mark, which may also stand for rows that differ from theirs. If all replicas of a group had such errors, the operator still has to accept the loss, which then costs nothing.

**Test.** `SoleReplicaDamageTest`, with the patch `repair-only-replica-verification`.

**Cost.** That read delays the start of the replica's loop, up to the first damage or the end of the shard.
