# Design review

The changes for speed and for large clusters since `0275f92` were written in parallel. A model that wrote none of them then reviewed
the tree for one job a file, logic written once, dead code, names and error messages, and read the new protocol, loop and transport code
for correctness. The whole tree went through scans for repeated lines, unused methods, options and fields, and the words in
identifiers. Of the older code, only what those scans or the new code led to was read.

A pure refactoring had to keep the trace digest of `bin/cedartx simulate --seeds 1..100`, and each did. The protocol model had to
print the same output for `rules 5000`, `random 0 30000` and one exhaustive search of 648,406 states.

## Refusals

Each caller decided whether its refusal needed a confirmation of leadership, and one such case had been
[missed before](protocol-implementation.md). More were unconfirmed: a deposed home answered `ID_REUSED` to a step of a transaction
that its successor had committed, and by the code it could refuse a pin for a restore that had finished. Neither loses data.

| Option | Assessment |
|---|---|
| Confirm the cases that were found | The next refusal needs the same argument again |
| Decide by refusal code | `INVALID_ARGUMENT` and `LIMIT_EXCEEDED` each have both stale and permanent causes |
| Confirm every refusal (chosen) | A refusal takes one more round trip, and becomes `UNAVAILABLE` without a majority. Commits and reads pay nothing |

`Leadership.sendRefusal` replaced `Responder.sendRefusal`. The patch `transaction-refusal-confirmation` removes the rule. This is the
review's only change to the protocol, and 300 seeds passed with it. `Commit` and `Participant` keep one confirming method each, because they also change
state once it is confirmed. `EXPIRED` needs no confirmation, since the outcome horizon only rises.

## Correctness

No lost write or wrong result was found by reading. The arguments:

| Change | Why it is safe |
|---|---|
| Paced rounds | A confirmation that starts later still starts after its request. Unsent ones are dropped with the term |
| Lazy messages, link interval, the follower outside the fastest quorum | They only delay messages, by a bounded time, and keep their order on a link |
| Confirmation by acknowledgment | The response still carries the round and the term. A follower with a stalled disk still answers heartbeats |
| Tick relays | A request joins only the round that has not been sent. A cycle of relays from differing maps ends at the oracle after timeouts |
| Reads on the loop | The version comes from the leader's applied state, a row's value never changes, and the horizon is checked last |

What remains:

- **Two processes with one node ID.** Frames used to go only to the address in the map. Now they also go to whichever process has
  connected under that ID, so an old machine that still runs can acknowledge entries next to its replacement. Open connections
  allowed that before too, more rarely. [guarantees.md](../docs/guarantees.md) now states the assumption; nothing enforces it.
- **A silent connection is replaced only after four frames,** and no longer after one. Resends and heartbeats supply them.
- **`Router`'s first probe** needs a check to fall within a window of one probe interval, and checks can be a tick further apart than
  that. A stale route then waits for the probes that start after 300 ms. This was read, not measured.

## Are the fault tests as strict?

**`PeerProxies`: yes.** No frame passes in a blocked direction, whichever end connected. Only the reply to a hello does, as it did
before. The open direction now loses its connection when its frames go unanswered, and reopens it. No test covered frames from the
accepting end; one does now. One run of `faults --faults drop-inbound,drop-outbound --duration 35s --rate 500` on each version, on a
shared machine, gave longest gaps of 0.8 to 1.3 s now and 0.9 to 2.1 s at `0275f92`. A shorter run at a load average near 300 had gaps
of up to 5.8 s and refused requests. All three histories were valid.

**`TransportTest`: its assertions and timeouts are unchanged, but it covered less.** `acknowledgesData` sends a partial message,
which had become a path of its own, so the acknowledgment of whole frames could be deleted without a failure. A silent accepted
connection had no test. Each has one now, which fails when its rule is removed.

## Changed

| Finding | Change |
|---|---|
| `NodeLoop` also routed frames, scheduled replicas and was the protocol's environment (467 lines) | `FrameRouter`, `ReplicaScheduler`, `LoopTransactionEnvironment` (302 lines remain) |
| `ReplicaDriver` also queued confirmations and converted the recovered log | `ConfirmationQueue`, `LoopDisk.recoverGroup` |
| `Dispatcher` also detected failures and batched requests | `FailureDetector`, `Outbox` |
| `VersionedStore` also decoded protocol rows and snapshot chunks | `MetadataReader`, `GroupExport.parseChunk` |
| `PeerServer` held the connecting side of a description request | `DescriptionRequest` |
| The model's `State` had four more jobs (845 lines) | `Guards`, `ActionEnumerator`, `Transitions`, `Invariants` |
| `demo`, `drill`, `faults` and `scenario` each set up and removed a cluster | `TemporaryCluster` |
| Wiping a node, and the command of a child JVM, were each written twice | `NodeProcess.killAndWipe`, `JavaCommands.createJavaCommand` |
| Each wither of `ClientOptions` listed every component | One `copyWith` |
| Everyday words: spare, asker, prompt, punctual, expedite, outranked, piece, judge | `isOutsideFastestQuorum`, `Requester`, `fastCount`, `tickOnTime`, `shortenElectionTimeout`, `candidateHasPriority`, `sliceBytes`, check |
| Eight error messages named no value | They do |

## Left as it is

| Finding | Reason |
|---|---|
| `RaftReplica` and `SimulatedCluster` have about 400 lines | Each is its module's facade of short methods |
| `MovePlanner` has about 350 lines | Its steps share the same counts; a split would pass them around |
| Methods such as `tick`, `flush`, `start` and `send` have no noun | The receiver is the noun, as in Java's own libraries. The client's `put` and `commit` are the API's operations |
| Most repeated lines are option declarations, `.proto` messages and constructors | They share a shape and no logic |
| `StrandedSaves` and `StrandedTransactions` both strand intents | One leaves validated intents through the proxies; the other needs only a client, so it runs on any cluster |
| Three token buckets: `ReplicationPacer`, `MapAnnouncer`, `FailureDetector` | A few lines each, with different clocks, and one is in the client |
| `status` and the timeline report each format tables | They are in different modules, and their layouts differ |
