# W880: A consumer skipped commits while an upgrade was finalized

**Found by** an independent tester, a model, on real processes. [Reading ahead](../feed-prefetch.md) introduced it, and it is in no release. **Fixed.**

**Symptom.** One node stored the map with cluster version 2 later than the others. TypeScript consumers behind a load balancer silently missed 1 to 113 commits.

**Cause.** That node served an interval, but suggested no span. Without a span, a reader starts no interval, so nothing filled the gap after a page that had ended early, and the next buffered page was returned.
The Java reader had the same rule, and so `feed read` and the continuous backup. Like W790 before it, the bug was possible because the order of the pages followed only from how their reads were started.

**Fix.** Both readers check it where they return a page: an interval must start at the resolved timestamp of the page before. Otherwise they discard what they have read ahead, and continue with a plain read.

**Tests.** `FeedPrefetchTest#readerSkipsNothingIfShortPagesSuggestNoSpan`, with the mutant `feed-prefetch-contiguous`, and four cases of `tests/feed-prefetch.test.ts`, of which one fails without the check.
The mutant `feed-prefetch-gap` is deleted: a gap that is not filled now costs only time.
