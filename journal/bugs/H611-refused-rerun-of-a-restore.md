# H611: a late restore stopped a shard after its rerun had been refused

**Found by** an independent tester, a model, on real processes, as a variant of [H314](H314-late-membership-drain-restore.md). A paused node held the first request of a `restore`, which failed with an unknown outcome. An application wrote to the cluster, and the rerun ended with "the cluster is not empty". The node resumed, and shard 0 began to restore: 6 of 40 commits failed.

**Cause.** The command canceled only if some shard had already begun its restore. The cancellation is what supersedes a beginning in transit, and here none had arrived.

**Fix.** A restore that finds the cluster in use always cancels. One that finds another restore does not, since it would supersede that one's beginning. It takes effect from cluster version 2 on.

**Cost.** A refused restore writes one log entry to each shard.

**Test.** `LateChangeTest`.

**Without a rerun.** An operator who used the cluster without running the failed command again could still meet its late request. So a leader now fetches a timestamp, and ignores a beginning whose `observed_timestamp` is over 10 s older. A command that still runs sends a new one. One that gives up has resent its request for `--retry-timeout`, so that has expired by then. After a kill, a beginning can still arrive for 10 s, and a leader that pauses between its check and its proposal either commits it before any write of that shard, or loses it. The test is `RestoreTest#ignoresDelayedBeginning`.
