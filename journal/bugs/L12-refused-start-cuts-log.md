# L12: a refused start cut the log

**Found by** an independent tester of damaged disks, a model, in release 0.4.0.

**How it showed.** During one start of a single node, reads of one block of its log failed with `EIO`. No byte had changed. That start
was refused, as documented, but so was every later one, with a healthy disk.

**Cause.** `WriteAheadLog`'s constructor wrote the new segment before `ReplicaLoader` decided whether to refuse. That segment stored
`incomplete=true` for each group, and a shortened size of the previous one. Recovery also deleted files as it went, among them a newest
segment whose header it could not read.

**Fix.** Recovery only reads. `WriteAheadLog.open` then runs a check, and changes files only if that passes. `SoleReplicaCheck` is that
check; it reads the checkpoints that it needs itself, where `ReplicaLoader` got them later, from a background thread.

**The same mistake with replicas.** A node with peers did start, but it marked its replicas as lost, discarded the entries after the
unreadable block, and retired the segment. A transient error on two nodes of three thus destroyed commits. Exiting instead would let one bad
sector keep a node down for good. So `DeferredLosses` keeps the segments, and holds back the records that make a group's loss final until that group
changes. The hard state's `lost` flag is one of those records, and the replica gets no mark, so a later start that reads everything finds it intact. `LogTailTest` and `DeferredLossTest` cover that.

`EntryRewriter` likewise replaced an entry with a mark of damage after one failed read. It now reads again after a minute
(`EntryRewriterTest`). An error that lasts longer, in a group that cannot release its entries, still costs that replica the entry.

Reading that path showed one more hazard. If a replica continued after a gap, and the gap later became readable, its entries were replayed
below the newer ones, which could join two different histories. The log now records the entry on which the replica has continued, and
discards its entries if that one is gone.

**Tests.** `LogTailTest#onlyReplicaServesEverythingAfterATransientReadError` and `LogEndTest#changesNoFileIfTheCheckRefusesTheLog`. The
patch `repair-refused-start` restores the old order, and the second test then fails.

**Cost.** One more point read at a start, for each group whose only replica the node is. A log with unreadable blocks can grow to its size limit while one of its groups has no leader.
