# L307: a paused node continued a recovery that the command had reported as refused

**Found by** an independent tester, a model, on real processes of 0.8.0. Node 0 was paused 0.3 s after it had received `recover --accept-data-loss --lost-nodes 1,2`. The command printed "refused ... Start the missing nodes". The operator did that, and clients committed. When node 0 resumed, it ran the recovery, and its old log replaced 12 acknowledged commits.

**Cause.** The coordinator counted its timeout in ticks, which a paused process skips. It also outlived the call that had started it. The command reported a call without an answer as `NO_SOURCE`.

**Fix.** The request names the process and the uptime of a status that the command has just fetched, and expires 8.5 s after that by the monotonic clock. An expired request trusts no disk, gives up no value and sends no plan. Its node also withholds its vote from a loss that it has already planned, and every such election needs that vote. A command whose call fails waits for the expiry, and says "unknown". See [the rule for late requests](../late-requests.md).

**Cost.** One more status call for each node. A failed call ends the command up to 8.5 s later. An election that takes until the expiry needs another request, which the command sends.

**Tests.** `PausedRecoveryTest` (15 moments of the pause), `WithdrawnPlanTest`, `RecoveryCommandsTest#reportsAnUnansweredRequestAsUnknownOnceItHasExpired`.

**Left.** A node that is paused after it has won the election has recovered the group, and nobody can tell that from a lost reply. The message therefore tells the operator to keep the lost nodes stopped. The tester's second scenario starts them regardless. In one run each, it lost nothing with a pause 1.55 or 1.60 s after the request, and lost the later commits with one after 1.65 s. With a restart in place of the resume, that delay lost them in 1 of 2 runs, so a recovery can be durable by then. A hypervisor that freezes the monotonic clock also freezes the expiry. The commands of 0.8.0 send no status, so their request expires 8.5 s after its arrival.

**Second reading.** Another independent tester, a model, agreed that the rest is the fault model's event of lost nodes that start again. They cannot tell a recovered, paused node from a dead one, and that node cannot tell a lost reply from a delivered one. A recovered group that has served nothing could yield to them. That needs an agreement among all groups, and lets listed nodes replace a recovery that the command has confirmed, so it was not built. The advice was too weak: it said to wait for "a result", and a second run that misses the paused node gives one, "refused ... Start the missing nodes". It now names the nodes that a run must reach. That second run was derived from the code, not executed.

**Expected failure.** `SeparateRecoveryTest#keepsTheCommitsOfListedNodesAfterARecoveryWithUnknownOutcome` pauses the node between its elections and its answer. The assertion holds if the pause comes before the plan. The test's first run found [H970](H970-rebuilt-replica-keeps-filter-row.md).
