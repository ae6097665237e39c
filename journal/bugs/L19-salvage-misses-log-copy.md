# L19: The salvage missed a copy in a peer's log, and the repair erased it

**Found by** an independent tester of repair, a model, in 0.4.0.

**Symptom.** Two replicas had flushed a value and lost it. The third had it only in its log, and started damaged. The value stayed
`VALUE_LOST`, and the snapshot that repaired the third replica reset its log.

**Cause.** A peer searched only its rows, and a damaged replica applies no entry.

**Fix.** `ValueFinder` also searches the intents of the checkpoint and every retained log entry. A replica also searches its own log, and
releases no entry before it has. A copy counts only if it is proven to be the row's write:

| Copy | Proof |
|---|---|
| An intent | A resolution in the same log commits that attempt at the row's timestamp |
| A commit record's effect | It has the row's timestamp, and the receiver's own final record has its ID, timestamp and fingerprint |

A log entry's row must also have the transaction's ID and step index.

**A failed attempt.** The first fix matched by key, length and CRC-32C alone. An independent tester of it, a model, stored records that end with
their own CRC-32C, which all have one checksum. The salvage then restored an aborted transaction's value under the committed version: a wrong
answer that 0.4.0 did not give. No release had it. The test is `LastCopyTest#takesNoValueOfAnAbortedTransactionWithTheSameChecksum`, with the
patch `repair-salvage-writer`.

Rejected: a search of the raw log bytes by checksum. It needs no decoder, but 32 bits over gigabytes of positions would find wrong values.

**Tests.** `LastCopyTest#salvagesAValueThatADamagedReplicaHasOnlyInItsLog`, `...OnlyAsAnIntent` and `salvagesAValueFromItsOwnLog`; the patches
are `repair-salvage-log` and `repair-salvage-intent`.

**Cost.** The salvage messages changed, within version 5 of the protocol between nodes. While a value stays lost, each peer reads its log
of that shard once per asking replica every 10 s.

A replica with a lost value and an unreadable entry in its own log keeps that log until the key is overwritten or deleted.

**An intent without a resolution: a second failed attempt.** The first fix left it out, and the repair erased it. The second asked the home shard, and took the intent if its
transaction had committed at the row's timestamp. But a final record names no attempt. If a client committed another value of equal length and CRC-32C under the same ID,
and the replica saw only the earlier attempt, the salvage served the uncommitted value. No release had this, and it is undone (`#takesNoValueOfAnEarlierAttemptWithTheSameIdAndChecksum`).
Such an intent now only makes the search inconclusive, so its replica is not erased until the key is overwritten or deleted
(`#keepsAReplicaWithAnUnresolvedIntentUntilTheKeyIsOverwritten`, patch `repair-salvage-unresolved`).

**A restored page** in a log names its values' timestamps, and is now searched (`#salvagesAValueThatAReplicaHasOnlyInARestoredPage`, patch `repair-salvage-restored-page`).

**A staged step** was erased by the repair. One with a lost row's key, length and checksum, in the log or the store, now makes the search inconclusive too
(`#keepsAReplicaWithAStagedStepUntilTheKeyIsOverwritten`, which failed before in both forms; patches `repair-salvage-staged-*`). The end of its transaction is ignored, because the
step stays the last copy if the committing entry is damaged. So a matching step of an aborted transaction also delays a repair, and the release of that log, until the key is overwritten or deleted.
While a value is missing, each search also reads the replica's staged steps.

**An intent in a checkpoint of release 0.1.0** was not searched, so the repair could erase it. The search now converts it (`Format1ValueSearchTest`, which failed before).

**Open until 0.8.0.** A copy that is only an unresolved intent or a staged step is kept, but not recovered. The expected failures are
`#salvagesAnIntentWhoseResolutionItsReplicaLacks` and `#salvagesAValueThatAReplicaHasOnlyAsAStagedStep`.

With the stored data of 0.7.0, these two histories look the same: the copy was committed, or a later request under its ID committed another value with its length and checksum.
A salvage that takes the copy in the first history therefore serves an uncommitted value in the second, as the second attempt did. These further proofs were examined by reasoning, and none was built:

| Proof | Limit |
|---|---|
| The resolution in a peer's log | The peers release it 2 minutes after their flush, so it exists only if the value was damaged on both of them within that time. It names an attempt, which a staged step lacks |
| The fingerprint in the final record | It is a digest of all steps, and nothing keeps the other steps after the commit. It proves only a transaction whose steps are all staged on this one replica, and whose home is that shard. A staged step has no timestamp either, so a reply would have to carry every matching step, or be paged by a new message |
| A cryptographic hash in each blob's row | It proves both kinds of copy, but only of later writes. It needs a new store format, and a hash of every large value |

So no complete fix exists for data in that format. Each case also needs two damaged replicas and a third that never received the commit.

**Closed in 0.8.0** by the third proof, a [content hash](../row-checksums.md) in each blob's row. Both expected failures pass. The proofs by resolution and by final record were deleted at first, with the tests that such a replica is only kept.
The mutation `repair-salvage-content-hash` shows that the two tests with equal checksums depend on the hash. 

**That was a regression.** A blob of an earlier release has no hash until it is moved, so its committed copy in a log was only kept, although 0.7.0 recovered it. Hashing all blobs at the upgrade
would read all data, and miss the blobs that are damaged already. So `UnhashedRowSearch` has the earlier proofs, for such rows only, and `LastCopyTest` runs its cases with and without hashes.
The unresolved intent and the staged step of such a value are in the [fault model](../../docs/guarantees.md#fault-model).

Since 0.9.0, the collector [rewrites unhashed files](../fault-model-rows.md#row-10-a-value-without-a-hash) from the first start on.
