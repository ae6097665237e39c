# P29: `/readyz` answers 503 just after a restart has reported ready

Fixed.

**Found by** `SaveNoteTest#servesHealthAndMetrics`, in one of three full test runs. Release 0.6.0 tolerated that failure.

**Symptom.** Three real nodes with 60 shards were started six times, and `/readyz` was polled every 2 ms until 4 s after `cluster start` had returned.
After its first 200, each node went back to 503 between 2 and 16 times, for up to 318 ms. With the fix, no node did in six starts.

**Causes.**

1. Readiness needed a known leader for every replica, and no replica knows one during the election of a leadership transfer. After a restart, each loop transfers one leadership a second.
2. `cluster start` waited for recovery and leaders, but not for the warm-up or the confirmation of a node's map, which by reading can follow 500 ms later.

**Fix.** `LeaderChangeTracker` keeps a replica ready for at most 500 ms, the minimum election timeout, after a higher term has replaced a leader that it knew.
A leader that is down, silent or without a majority is forgotten within its term, and that still gives 503 at once. So do recovering, lost and damaged replicas.
`cluster start` also waits for the first readiness of the nodes that it started, unless the cluster has a problem or a running move.

**Tests.** `ReadinessTest#nodesStayReadyDuringTransfer` and `StartReadinessTest` failed without the fix. The other tests of `ReadinessTest` cover outages and a transfer that does not end.
`SaveNoteTest` has its original assertion again.

**Cost.** An outage that begins during a transfer is reported up to 500 ms later. With `--node-option=--warm-up=...`, `cluster start` waits for the warm-up.
