# H1070: Read-ahead gave a slow consumer small pages, until its feed expired

**Found by** an independent tester, a model, before release 0.9.0. The clients of 0.8.0 kept up in both cases.

**Symptom.**

1. With 60 shards, 880 KB/s to one partition and a handler of 300 ms for each page, a consumer with default options got `FEED_EXPIRED`, in TypeScript and in Java. Plain reads lagged under 0.1 s.
2. A TypeScript handler that blocked the event loop for 11 s got 496, 100, 50, 25, 13 and 7 transactions a page, and then `FEED_EXPIRED`, at 40 KB/s.

**Cause.** [Read-ahead](../feed-prefetch.md) assumed that a handler's cost follows the bytes. An interval aims at half of a page or of one shard's share of 16 MiB, which was 140 KB in the first case. In the second, the reads that had started before the handler passed their deadline, and each divided the page size by 4.

**Fix.** Both prefetchers keep a moving average of the time from a page's return to the next call. While that exceeds a read's latency, or 1 s, they start no further interval: one read at a time is then nearly enough. The buffered pages are delivered, or discarded if the average exceeds 1 s, and plain reads follow. A handler that is fast again gets intervals again. The continuous backup reads up to a given timestamp, and is exempt.

Java averages the latency of all reads. It also counts the running handler's time, since it would otherwise fill its buffer during the first page. In Node.js, a synchronous handler delays the replies, so only plain reads are measured. That value decays by a 32nd of the handler's time, or one slow read would hide a slow handler forever.

**Not chosen.** Merging buffered intervals does not help a blocked event loop, and two half-full pages often exceed `size_bytes`. Skipping polls while the buffer is long was built for handlers between a poll's and a read's latency. A simulated buffer drained without it too, so it was removed.

**Test.** `FeedPrefetchTest#slowHandlerGetsFullPages`, and three cases that end in "gets the pages of plain reads" in `tests/feed-prefetch.test.ts`. In the tester's scripts, both clients now settle at a lag under 0.2 s. In another tester's rerun, at a load average near 130, the TypeScript consumer fell 18 s behind early, and was still 14.6 s behind after 240 s. Its feed did not expire, and the cause was not traced.

**Cost.** None of this was measured at the peak.

- A TypeScript consumer drains its buffer for one plain read whenever its handler has run for up to 32 read latencies in total.
- A slow TypeScript handler no longer overlaps with the next read, and its default page is 1 MiB, as in 0.8.0.
- A handler that becomes slow, but stays under 1 s, first gets the up to 64 intervals that are buffered.
- A handler that is faster than a read still gets the smaller pages, but without waiting for each read.
