# H6: `allow_stale` reads failed once a home shard had been down for a minute

**Found by** two independent testers, both models.

**How it showed.** From 62 s after a home shard lost its majority, a read with `allow_stale` of a key with its intent got `SNAPSHOT_EXPIRED`. Nothing could read the key.

**Cause.** The read starts over just below the intent, and the horizon moved past that snapshot.

**Fix.** The blocked key's rows are in fact still there: garbage collection removes only what a later put, delete or fold replaces, and none of those passes an intent. A stale read is now served below the horizon if, after its load, each of its keys has a write intent from before its snapshot.

**Second fix.** A stale read that also named another key still expired. It is now served if, after its load, that key exists and its newest write is at or below the snapshot, since garbage collection never removes a key's current state.

It stays open if the other key is absent, or has been written since. Two histories then leave the same rows: (1) the key held a value at the snapshot, and was deleted later; (2) it never existed. The read must return the value in the first, and nothing in the second. Separating them needs every shard to stop its garbage collection, and the erasure of deleted data, for as long as any shard is down. That was rejected, since one outage could then fill every disk.

**Tests.** `LongOutageReadTest#readsCounterBelowIntent` and `#readsValueBelowIntent` failed before the first fix, and `#readsBlockedKeyWithUnchangedKeys` before the second. `#readsBlockedKeyWithAnotherKey` is the expected failure, and `#readsNoCollectedVersionOfAnotherKey` checks that such a read returns no wrong value.

**Cost.** None.

**Reviewed again,** by reasoning only, with the other bugs of [waiting](../stalled-requests.md). Holding every shard's horizon for a bounded time after an outage begins would only move the 60 s, and would delay erasure as long. Reading each key at a snapshot of its own would return a state that never existed. So the case stays open.
