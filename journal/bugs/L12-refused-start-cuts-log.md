# L12: a refused start cut the log

**Found by** an independent tester of damaged disks, a model, in release 0.4.0.

**How it showed.** During one start of a single node, reads of one block of its log failed with `EIO`. No byte had changed. That start
was refused, as documented, but so was every later one, with a healthy disk.

**Cause.** `WriteAheadLog`'s constructor wrote the new segment before `ReplicaLoader` decided whether to refuse. That segment stored
`incomplete=true` for each group, and a shortened size of the previous one. Recovery also deleted files as it went, among them a newest
segment whose header it could not read.

**Fix.** Recovery only reads. `WriteAheadLog.open` then runs a check, and changes files only if that passes. `SoleReplicaCheck` is that
check; it reads the checkpoints that it needs itself, where `ReplicaLoader` got them later, from a background thread.

**Tests.** `LogTailTest#onlyReplicaServesEverythingAfterATransientReadError` and `LogEndTest#changesNoFileIfTheCheckRefusesTheLog`. The
patch `repair-refused-start` restores the old order, and the first test then fails.

**Cost.** One more point read at a start, for each group whose only replica the node is.
