# H6: `allow_stale` reads failed once a home shard had been down for a minute

**Found by** two independent testers, both models.

**How it showed.** From 62 s after a home shard lost its majority, a read with `allow_stale` of a key with its intent got `SNAPSHOT_EXPIRED`. Nothing could read the key.

**Cause.** The read starts over just below the intent, and the horizon moved past that snapshot.

**Fix.** The blocked key's rows are in fact still there: garbage collection removes only what a later put, delete or fold replaces, and none of those passes an intent. A stale read is now served below the horizon if, after its load, each of its keys has a write intent from before its snapshot.

One variant stays open: a stale read that also names another key still expires, because that key's old version may be gone. Serving it needs every shard to stop its garbage collection, and the erasure of deleted data, for as long as any shard is down. That was rejected, since one outage could then fill every disk. Read the blocked key alone.

**Tests.** `LongOutageReadTest#readsCounterBelowIntent` and `#readsValueBelowIntent` failed before the fix. `#readsBlockedKeyWithAnotherKey` is the expected failure, and `#readsNoCollectedVersionOfAnotherKey` checks that such a read returns no wrong value.

**Cost.** None.
