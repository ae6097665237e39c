# H8: a slow client never updated a busy value

**Found by** independent testers of the transaction core and of the clients, both models.

**How it showed.** Beside two fast clients, one with 120 ms between its read and its commit made over 400 tries in a minute, and none committed.

**Cause.** A rerun's reservation always ended after 50 ms.

**Fix.** The shard remembers when it gave a turn that was missed, for the newest 2,048 reruns. At that rerun's next conflict it knows the client's delay, and reserves twice that, up to 2 s. A reservation still ends when the try arrives. Counters and logs keep 50 ms, so that a slow client's check cannot stall their adds.

**Second fix.** The limit of 2 s protected the other writers from timeouts. Now their timeouts do that: a client that took 2 to 5 s gets a reservation of up to 5 s, which ends early when a waiting writer has only 2 s, or half of its timeout, left. So no commit fails for it. With the clients' default timeout, the limit is 5 s.

One variant stays open: a client that needs over 5 s, or over 50 ms for the version of a busy counter or log, still starves while others write the value without a pause. It can win only if nobody else writes for that long, and until it returns, it looks like a client that has crashed. Any bound on how long a stalled writer blocks others is also a bound on this delay. A longer turn on a counter would stop all its adds, which the brief puts first.

**Tests.** `RerunFairnessTest#slowClientUpdatesValueBesideFastOne` and `#slowClientUpdatesValueBesideBlindWrites` failed before the first fix, and the former with 2.5 s before the second. `#longestReservationEndsBeforeAnotherWriterTimesOut` checks the early end. `#clientSlowerThanLongestReservationUpdatesValue` is the expected failure, now at 5.5 s.

**Cost.** During a slow client's turn the value takes no other write, for up to 5 s. A commit with a timeout below 2 s can then abort with `UNAVAILABLE`.
