# X10: many nodes together exhausted the memory of one

**Found by** an independent tester of large clusters, a model.

**How it showed.** 30 nodes each forwarded one commit of 31 MiB to one shard, and two of its replicas exited with `OutOfMemoryError`. One read of 31 MiB from each of 24 nodes exhausted the entry node's direct memory.

**Cause.** Only a request's entry node charged it, so a leader held the sum of all nodes' allowances. And each connection allocated a whole frame at its first byte, with no limit on their sum.

**Fix.** Both excesses are dropped, and their senders resend as after any loss.

- `RemoteCallLimit`: a loop's leaders hold 64 MiB of large calls from other nodes as homes, and 64 MiB as participants. A call counts until its reply, the end of the leadership, or its deadline if no large proposal is pending.
- `PartialFrameLimit`: a loop receives 128 MiB of frames above 2 MiB at a time, and skips further ones. A connection that is silent within such a frame is closed.

| Rejected | Why |
|---|---|
| `OVERLOADED` from the leader | An earlier copy of the call may have committed. Finding out needs a load, during which the call is held |
| Charging calls to the memory budget | Two nodes could fill it with requests that each wait for a call to the other. Homes and participants have separate limits for the same reason |
| Pausing a connection without room | It would hold back the heartbeats behind the frame, and look like a dead peer |

**Tests.** `RemoteCallLimitTest` and `TransportTest#skipsLargeFrameWhileOthersFillTheLimit`, with the patches `memory-remote-call*` and `memory-partial-frame*`.

**Cost.** A dropped call waits 0.4 to 3.2 s for its resend, and crosses the network again. A commit that finds no room by its timeout gets an unknown outcome, not `OVERLOADED`. No format changes.

The first version of `RemoteCallLimit` caused [H26](H26-stalled-commits-fill-call-limit.md). [The table of bounds](../resource-bounds.md) lists the sums that remain without one.

## The intents of undecided homes

**Found by** reading. A validation left `RemoteCallLimit` at its reply, but its intent stays in memory until its home has decided.

**Fix.** `LeaderIntentLimit` bounds the proposed and applied intents of a loop's leaders by 64 MiB. It checks the effects of a validation that has passed,
which include staged values. The commit gets `OVERLOADED` through the path of `DISK_FULL`, so its home confirms that it is undecided.

| Rejected | Why |
|---|---|
| Dropping the validation | Two transactions could each hold the room on one loop that the other needs, until their timeouts |
| Counting the loop's followers too | Their leaders leave no headroom for this loop, so a burst of large commits would refuse those of 20 KB |

**Tests.** `RemoteCallLimitTest#participantBoundsTheIntentsOfSeveralUndecidedHomes`, an expected failure before, and `LeaderIntentLimitTest`. The patches are `memory-intent-quota*`.

**Cost.** Concurrent large commits get `OVERLOADED` sooner. The intents of a dead home caused [H62](H62-stalled-intents-fill-quota.md).

## The intents of followers

A follower must apply every entry, so it held up to 64 MiB for each loop that led one of its shards. A report to the leaders would come too late for a burst.
Replicas now [evict large intents](../intent-eviction.md). `FollowerIntentTest` was the expected failure.
