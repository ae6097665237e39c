# L19: The salvage missed a copy in a peer's log, and the repair erased it

**Found by** an independent tester of repair, a model, in 0.4.0.

**Symptom.** Two replicas had flushed a value and lost it. The third had it only in its log, and started damaged. The value stayed
`VALUE_LOST`, and the snapshot that repaired the third replica reset its log.

**Cause.** A peer searched only its rows, and a damaged replica applies no entry.

**Fix.** `ValueFinder` also searches the intents of the checkpoint and every retained log entry: commits, intents and restored pages.
A request now carries each lost value's length and CRC-32C, and a copy must match those and the key. A replica also searches its own
log, and releases no entry before it has.

Rejected: a search of the raw log bytes by checksum. It needs no decoder, but 32 bits over gigabytes of positions would find wrong values.

**Tests.** `LastCopyTest#salvagesAValueThatADamagedReplicaHasOnlyInItsLog`, `...OnlyAsAnIntent` and `salvagesAValueFromItsOwnLog`; the patches
are `repair-salvage-log` and `repair-salvage-intent`.

**Cost.** The salvage messages changed, within version 5 of the protocol between nodes. While a value stays lost, each peer reads its log
of that shard once per asking replica every 10 s.

**Not searched.** Staged steps, whose value is also in the entry that validates or commits them, and intents that release 0.1.0 wrote,
which the first checkpoint after an upgrade converts.
