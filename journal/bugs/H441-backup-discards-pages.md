# H441: A continuous backup never caught up on a slow link

**Found by** an independent tester, a model, in 2 of 2 runs. **Fixed.**

After a stop of 2 min under writes of 150 KB/s, the lag grew on a link of 8 Mbit/s.

**Cause.** A change file covers at most 10 s. The backup discarded the part of a page beyond that, and read it again for the next file. So each 10 s of a backlog cost 4 MiB for each part, and 1 MiB in release 0.8.0.

**Fix.** `FeedPartCursor` [keeps the rest of the page](../feed-limits.md#page-sizes), which costs the memory of one page per part. The tester's script caught up in its one run.

**Test.** `ChangeCollectorTest`.
