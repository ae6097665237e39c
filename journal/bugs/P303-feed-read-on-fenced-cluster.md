# P303: `feed read` fails on a fenced cluster

**Found by** an independent tester, a model.

**Symptom.** After `standby fence`, `feed read` without `--follow` exited with 1 in 2 of 2 runs, while HTTP returned the page.

**Cause.** `FeedCommand.Read.runRequests` takes the timestamp at which it stops from a scan, which a fenced cluster refuses.

**Fix.** It takes that timestamp from the list of feeds. At cluster version 1 the list has none, so it still tries the scan. If only that is refused, it stops at the first page that has caught up, which is exact on a fenced cluster. That rule alone would not do: an intent can hold such a page below a commit that was acknowledged before the command began.

**Cost.** At cluster version 1, the command first waits for the scan's timeout on a fenced cluster.

**Test.** `FencedFeedReadTest`, and `StandbyClusterTest#unfenceRefusesAfterAPromotion` with a real fence.
