# P700: At the peak, a reader that has left the cache hardly catches up (open)

**Found by** a developer, a model, while measuring the fix of P305.

**How it showed.** On 15 four-core machines at 40,000 saves/s, a consumer that had paused for 60 s read 29,000 to 38,000 saves/s in three runs, so its lag stayed or grew. Without saves it read 77,000.

**Cause.** A save from the store costs about 400 µs of CPU time, and those machines have 0.9 idle cores each. Store reads yield to the saves.

**Open.** [The attempts and what is left](../feed-prefetch.md#what-stands-in-the-way). **Test.** None. It is a limit of CPU time on real machines, and the simulation has no costs for the store's threads.

A test in the simulation was written and discarded. At 70% of the capacity, the reader of a feed with one part was 24 to 29 s behind, 24 s after a pause of 12 s. But without the pause it fell 6 to 14 s behind too, on the same five seeds, so the test did not isolate the catch-up. At 60% and with six parts, the readers caught up from the store within 10 s.
