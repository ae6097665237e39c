# Refusing the requests that a node cannot interpret

## Problem

In [W25](bugs/W25-resume-commit-fallback.md) and [W33](bugs/W33-foreign-snapshots.md), a correct program and a faulty one send the same bytes. Each had an expected failure: an add applied twice, and a condition passed with another cluster's snapshot. Any fix refuses some correct program, so the aim was the smallest set. The clients of 0.7.0 had to stay outside it.

## Staging

Clients before 0.3.0 send one request for each step, the last step first. If a handler has staged an add at index 1, its longer retry stages the add again at index 2 before index 1 refuses it.

| Option | Verdict |
|---|---|
| Refuse a request that leaves a gap below its index | The first proposal, and wrong: in the bug's own history, index 1 is staged, so index 2 leaves no gap. It would also break programs that stage in parallel |
| Require `boundary_indexes` on every request | The 0.7.0 clients omit it for a single step, and for every transaction that was not resumed |
| Abort the transaction at the refusal of index 1 | The retry can crash before it sends index 1 |
| Refuse the forms that only the old clients need | Chosen |

Only the last was built. A request of 0.7.0 for one further step has the same body as the faulty one, so the difference had to come from the call:

- The old TypeScript client uses `PUT .../steps/{index}`, and later ones `POST .../stage`. The `PUT` stays for index 0, which the old client sends first only if it has no other step. That keeps the commonest use, a phone that stages its note.
- The old Java client uses a stream without headers. Since 0.6.0, each stream has `cedartx-upload-progress`. A stream without that header or `cedartx-cluster-id` cannot stage a single step above index 0, unless it passes `boundary_indexes`. Unary calls are unaffected.

An old client's first request of a `stage()` is therefore refused, or is its only one. The price is that the Java clients of 0.3.0 to 0.5.0 cannot stage exactly one further step, although they are correct, and that a header for upload progress now also marks a client's age.

The clients no longer complete an interrupted staging of an old client: `resume` refuses every gap. The node's handling of gaps and of listed steps without content stays, because stored transactions can have both, and the 0.7.0 clients fill them.

## Snapshots

| Option | Verdict |
|---|---|
| More cluster bits in the timestamp | Still a probability, and it costs timestamp range |
| A cluster ID in the protobuf `Version` | The 0.7.0 Java client keeps unknown fields and then refuses them in its own validation, so it could not write a new key |
| A cluster ID in the reply's `snapshot` | The 0.7.0 TypeScript client parses it with `BigInt` |
| Require the header for every snapshot | Breaks the commonest HTTP program, which reads a key and passes its version on |
| The ID in the `absent@` token, and the header for all other snapshots | Chosen |

The TypeScript client treats versions as opaque, and sends the header with the plain tokens that it builds after a scan. The Java client sends no such header on its streams, but asks each for the map first, so a stream that has answered that request counts as checked. The commands follow the HTTP rule, with `--cluster-id` for the header: their stream is checked too, but the snapshot comes from an earlier process. The token holds the whole ID, 37 more bytes for each absent key, so that a refusal can name both clusters.

The ID is removed at the entry node, so digests, fingerprints and log entries are unchanged. A save on a checked stream costs one more branch.

## Versions and snapshots in the clients

A checked stream proves the client's cluster, but not where a condition came from. A Java `Version` that was read through one cluster's client passed in another's 1 time in 16, and `Versions.parseVersion` even dropped the ID of an HTTP token. The node cannot see that, but the client can.

| Option | Verdict |
|---|---|
| Nodes send the ID in `Version` to new clients only | Needs a capability header, and a comparison on the save path of each node |
| A client accepts only snapshots that it has read itself | Breaks a version that a device returns to another application server |
| The Java client adds the ID to each absent version that it reads, and verifies and removes it in conditions | Chosen, as `VersionScope`. It runs the `SnapshotGuard` of HTTP, so a resent commit gets its outcome after a restore. Nodes, interceptors and histories see no change |

Both clients also add the ID to the version that a transaction's scan shows for a key that it has created. A save without such a version costs one pass over its steps in the client, with no allocation.

What remains is a bare number, as in `check_range`, and it is a stated limit of the fault model. These two histories give the client and the nodes of cluster A the same inputs:

1. Process P scans a range in A at snapshot S, and hands the result to process Q. Q commits to A with `check_range` at S. That must commit.
2. Another program scans that range in A at S, and discards the result. P scans cluster B, whose oracle has issued S too, and hands that result to Q, which makes the same call.

Only P knows the difference, and it has discarded it. More cluster bits in a timestamp, or an oracle that remembers what it has issued, would make the second history rarer, but not impossible. A required cluster ID beside each number would break the 0.7.0 clients, and a program can copy that ID from the wrong client as easily. The residue test stays, and catches every snapshot of a restore's source and 15 in 16 others. `AmbiguousRequestTest#plainSnapshotOfAnotherClusterPassesIfItHasTheResidue` tries all 16.

## Mistakes

The first version refused a plain snapshot while parsing. `ReleaseUpgradeTest` then failed for all seven releases: it resends a finished commit with a `check_range`, and expects the stored outcome. A program that got the refusal could have saved again under a new ID. `SnapshotGuard` now inspects the ID first, and lets the request through if its transaction is final. gRPC has no such exception: there the refusal names a missing header, which no new read cures.

## Checked with the released clients

Against nodes with this change, five of the 0.7.0 TypeScript test files pass (46 tests), as do the 0.7.0 Java example, its `get`, `put`, `scan` and `txn --commit`, and the README's quick start. In W25's history, the 0.7.0 Java client adds once, and the 0.2.0 client is refused at both handlers and adds nothing.

An independent tester, a model, let the Java and TypeScript clients of both releases race on 800 staged transactions, with different steps, and each handler twice. A proxy dropped its connections every 350 ms, one node was paused and one killed. Every transaction held the steps of exactly one handler, and every acknowledged step.
