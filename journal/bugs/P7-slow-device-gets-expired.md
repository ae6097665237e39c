# P7, rest: a device whose clock is far behind gets `EXPIRED` for a new ID

**Found by** a model that compiled the promises of release 0.4.0. **Open.** It needs outcome retention, which is off by default, and a clock that is behind by more than the period. Nothing is applied twice or lost.

**Cause.** An ID carries its creation time, and a shard refuses an ID below its horizon that has no record.

**Why no node can accept it.** Take two histories. In one, the ID committed long ago, its reply was lost, and its outcome has been purged. In the other, a slow device has just generated the same ID. The shard's state and the request are equal in both, and committing would apply the first one twice. Telling them apart needs state for each purged ID, which is what retention removes.

| Considered, and not built | Why |
|---|---|
| Raise the horizon only past IDs that were really purged | On a shard in use, that is the same horizon |
| Accept an ID below the oldest purged one | Helps only a clock that is behind the cluster's whole life, and only until the first such outcome is purged |
| A Bloom filter of purged IDs | Grows without bound, and still refuses some new IDs |

**Fixed for later IDs.** Both clients keep the latest time that a snapshot or a commit timestamp has shown, and advance it by their monotonic clock. If the local clock is over 30 s behind that, it dates new IDs. A transaction gets its ID after its reads, so only a blind write that is the client's first request, or a save that is queued offline, is left. The histories above apply to those, so no fix remains. `IdClockTest` and `tests/id-clock.test.ts` cover this. It costs one comparison for each response.

**Test.** `RetentionTest.newIdOfDeviceWithSlowClockCommits`, an expected failure.
