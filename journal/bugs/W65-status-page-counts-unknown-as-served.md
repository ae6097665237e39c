# W65: the status page counts `UNKNOWN` as served

**Found by** a model that watched the page while two of three nodes were killed under load. Every save failed, and the page said that 5 to 34%
of the requests were refused. **Fixed.**

The page divided four refusal codes by those plus the latency histograms of commits and reads. `UNKNOWN` is an outcome, not a refusal, so it was in
the histogram. So was a commit that aborted as `UNAVAILABLE`. And a refused staging request counted, but a served one did not.

Adding the `UNKNOWN` counter to the report would have left the other two errors. The abort counter could not be used either: the home's leader counts
it once for each transaction, while the entry node counts the rest once for each send. So the entry node now classifies each response once
(`RequestMetrics.isClusterFailure`), and reports two counts, which the page divides.

**Tests.** `RequestMetricsTest`, and `status-page.test.ts`, which sends commits to the last of three real nodes and expects 100%.
