# P309: The manual contradicted itself

**Found by** an independent tester, a model, who listed every promise of 0.8.0, and counted 18 pairs of pages that disagreed. **Fixed.** Each pair was read again against the code. There is no test, since the pages are prose.

| Subject | Resolution |
|---|---|
| Going back to a release before 0.8.0 | Only the backup from before the upgrade works, since those releases do not read backup format 3. A rolling upgrade has a real rollback |
| Whether a feed delays commits | No save failed in [the runs at the peak](../backup-at-the-peak.md). The page says that no commit waits for a consumer, and names a feed's costs |
| Shard splits | No user page mentions them |
| Trimming | The sizing page names `trim` |
| `trace` | The OpenAPI description had it on `stage`, where nodes refuse it. It is now on the commit |
| The order of upgrading clients | The deployment page names the old clients that go first |
| When a status query is not final | The data model lists the cases: no majority, no memory for a large outcome, a fence, and retention. The first cannot be avoided, and a repeat resolves the second |
| A refused staging | The data model says that it may have staged all steps after `UNAVAILABLE` or `OVERLOADED` |
| An old disk after a demotion | The replication page separates a copy that nobody notices from a recognized one |
| The rate of a move | The sizing page no longer multiplies by the loop count |
| The longest wait of a watch | 30 s. The comment in the nginx file was wrong |
| Short timeouts | The flow control page gives both codes. The entry of 0.8.0 in the changelog describes that release |
| Known wrong answers | The README lists them. "Never wrong" now names data that fails its checksum |
| Clocks | The guarantees say what depends on them. See [wrong-clocks.md](../wrong-clocks.md) |
| Two processes with one node ID | The superseded one exits once a replica tells it. One that nobody contacts cannot know, and never counts |
| `s3://` as a target | Accepted with `--s3-endpoint`, and otherwise wrong usage |
| Readiness | The OpenAPI description names the blocked disk |
| The log's size | The sizing page names the larger limit during a snapshot |
