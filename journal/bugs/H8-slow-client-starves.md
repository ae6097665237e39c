# H8: a slow client never updated a busy value

**Found by** independent testers of the transaction core and of the clients, both models.

**How it showed.** Beside two fast clients, one with 120 ms between its read and its commit made over 400 tries in a minute, and none committed.

**Cause.** A rerun's reservation always ended after 50 ms.

**Fix.** The shard remembers when it gave a turn that was missed, for the newest 2,048 reruns. At that rerun's next conflict it knows the client's delay, and reserves twice that, up to 2 s. A reservation still ends when the try arrives. Counters and logs keep 50 ms, so that a slow client's check cannot stall their adds.

One variant stays open: a client that needs over 2 s still starves while others write the value without a pause. It can win only if nobody else writes for that long, and until it returns, it looks like a client that has crashed. Any bound on how long a stalled writer blocks others is also a bound on this delay.

**Tests.** `RerunFairnessTest#slowClientUpdatesValueBesideFastOne` and `#slowClientUpdatesValueBesideBlindWrites` failed before the fix. `#clientSlowerThanLongestReservationUpdatesValue` is the expected failure.

**Cost.** During a slow client's turn the value takes no other write, for up to 2 s. A commit with a shorter timeout can then abort with `UNAVAILABLE`.
