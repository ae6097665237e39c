# A start after a failed sync trusted a frame in the page cache

**Found by** reading release 0.4.0, by an independent tester, a model. It was not shown on a real kernel.

**Cause.** Without direct I/O, a frame whose sync has failed can stay readable in the page cache, and the next sync succeeds without writing it.
Recovery accepted any valid frame.

**Fix.** Recovery drops a last frame above the [recorded end](L14-damaged-log-end.md), valid or not.

**Test.** `LogEndTest#dropsAnUnacknowledgedFrameWhateverItHolds`, with the patch `repair-log-unacknowledged-frame`.

**Cost.** None: that frame was never acknowledged.
