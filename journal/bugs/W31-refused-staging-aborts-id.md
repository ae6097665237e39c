# W31: a refused staging request later aborted its unused ID

**Found by** an independent tester of earlier suspicions, a model.

**How it showed.** One shard refused a staging request with `DISK_FULL` or `SNAPSHOT_EXPIRED`. After the request's lifetime, a commit under that ID got `ABORTED`, `TIMED_OUT`.

**Cause.** The other shards kept their intents. At the deadline they asked the home to abort the transaction, and it did so although the ID had no record.

**Fix.** A shard's query no longer writes anything: see [X6](X6-aborted-staging-keeps-memory.md). Only the home aborts at a deadline, and only an `OPEN` record.

**Tests.** `OrphanedIntentTest#refusedRequestLeavesItsIdUnusedAndNoIntent` failed before the fix.

**Cost.** That of X6.
