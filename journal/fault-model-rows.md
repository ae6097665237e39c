# The rows of the fault model

**Problem.** Several rows of the [fault model](../docs/guarantees.md#fault-model) were known bugs until they became limits, and a limit is no fix.

**Decision.** Each row was tried again. What stays has two histories below, in which every running process has the same disk, memory and messages. The cluster must serve in the first, so it also serves in the second.
The rows are numbered as in release 0.8.0. A, B and C are the three nodes of a group. Rows 8 and 9 concern clients, and have their own file.

| Row | Event | Result |
|---|---|---|
| 1 | Two old copies | Narrowed: copies on new machines are refused |
| 2 | Automatic trust beside a rolled-back machine | Narrowed: a new instance from a snapshot is not trusted |
| 3 | A resumed memory image | Narrowed: the node halts where the hypervisor reports it |
| 4 | A rolled-back machine after a recovery | Narrowed, as row 2 |
| 5 | Listed nodes serve | Narrowed: they stop at the first contact |
| 6 | Two accepted losses | Removed |
| 7 | A single founder's rollback | Narrowed: the variant of 0.2.0 is removed |
| 10 | A damaged value without a hash | Narrowed: hashing starts at the upgrade |
| 11 | A memory error outside the checksums | Stays |
| | Missing and revived rows | Narrowed: RocksDB's entries have checksums in memory |

## Row 1: two old copies

[L858](bugs/L858-copies-on-new-machines.md) has the fix and its cost. Three variants stay.

| Variant | The cluster must serve | It loses commits |
|---|---|---|
| Whole machines are rolled back in place, or on a platform without hardware addresses, as in a container | All three lose power at t, and restart | C loses power at t. A and B commit, and restart from snapshots of t that include their outside counters |
| A copy is under 250 ms older than a power cut | All three lose power at t, and restart | C loses power at t, when the directories of A and B are copied. A and B commit and lose power before their next increment, and start from the copies |
| Every member is on a new machine, or empty | All three stop at t, and their disks move to new machines | C stops at t. A and B commit. Their copies from t and C's disk start on new machines |

After a kill, [an unsynced record of the log's end](outside-log-ends.md) separates the second pair. For a power cut, it could be closed by a synced write of the outside counter before each acknowledgment. That doubles the syncs of every commit, and puts a second volume on its path; it was not built.
The third could be closed by a demand for `trust-disks` after every move of a whole cluster. Containers without a lasting counter would then need an operator after each power cut. Both are choices, whereas no evidence exists in the first.

## Row 2: automatic trust

A machine with other hardware addresses is no longer trusted automatically ([L858](bugs/L858-copies-on-new-machines.md)).

| The option must serve | It loses commits |
|---|---|
| All three lose power at t. B and C restart, and A stays dead | C loses power at t. A and B commit, and A dies. B is rolled back in place to t, and starts with C |

On three machines, nothing outside A and B has seen that commit. From four on, [witnesses](witnesses.md) see it. They were built and reverted: they added 4 to 8 ms to the p99, and a review found three flaws, one of them a loss.
The option is off by default, and off, the cluster waits in both histories.

## Row 3: a resumed memory image

| The cluster must serve | It loses commits |
|---|---|
| C is cut off from t on. B is paused at t, and A dies. B resumes, and reaches C | B's memory and disk are copied at t. A and B commit, and both die. The copy resumes, and reaches C |

Only the hypervisor can separate them.

| Source of that fact | Verdict |
|---|---|
| The ACPI VM generation ID | Linux reseeds its random numbers and sends a uevent, but exposes no value. An event can arrive after the copy's first acknowledgment |
| The generation counter of the VMClock device | Chosen. It is a page of memory, so each loop compares it before every frame, and the node halts at a change. Its restart is an ordinary one, which a group tolerates |
| Halt after every long pause | Rejected. The guest's clocks can resume from the snapshot too, and every real pause would become a restart |

The cost is one load per frame. The row stays wherever `/dev/vmclock0` is absent or [unreadable](../docs/deployment.md#virtual-machines). The packaged systemd unit now permits it, which only `systemd-analyze` has checked.
No real device was available. `VmGenerationTest` uses a file, with the offsets of Linux's `vmclock-abi.h`. With such a file, a real node of three halted at the change, and the other two kept serving.

## Row 4: a rollback after a recovery

A copy that lacks its counter was closed by [L105](bugs/L105-unverified-copy-after-a-trust.md), and a new instance from a snapshot by L858.

| The cluster must serve | It loses commits |
|---|---|
| C is demoted and down. A and B lose power at t, and restart | A loses power at t. C returns, is trusted, commits with B, and stops. B is rolled back in place to t, and starts with A |

A wait for C in the first history would undo the demotion, whose one purpose is to survive that restart.

## Row 5: listed nodes serve

[L857](bugs/L857-listed-nodes-serve-after-contact.md) ends their service at the first message of the recovered cluster.

| A and B must serve | Their commits are discarded |
|---|---|
| C is down | C is cut off, and is recovered with A and B listed |

A client that has used the recovered cluster could carry its loss version to A. That changes the API and both clients, and protects no client that reaches only A and B. It was not built.

## Row 6: two accepted losses

Removed by [L856](bugs/L856-conflicting-accepted-losses.md). While the two sides have no contact, they are row 5.

## Row 7: a single founder

[L859](bugs/L859-founder-copy-of-an-early-release.md) removed the variant of 0.2.0.

| The node must serve | It serves old data |
|---|---|
| A one-node cluster stops at t, and its machine restarts or is moved | The cluster grows after t. The founder's machine is restored from t, with its peers file, and no peer reaches it |

## Row 10: a value without a hash

The collector's first sweep now expires every blob file whose index has no content hashes, so their rewrite starts at once, and no longer after 12 days (`UnhashedFileTest`).
It costs one rewrite of those files, which was due anyway, at the usual limit of four files per flush. The row stays for values that are damaged before their rewrite, or before the upgrade:

| The copy on C must not be served | It is the committed value |
|---|---|
| A transaction's first attempt leaves an intent with the value v on C. A later one under that ID commits w, with the same length and CRC-32C, on A and B. Both blobs of w are damaged | The first attempt commits v on A and B, and both blobs are damaged |

The answer is a refusal, so nothing wrong is served. A command that exports the kept copy would be a new feature, and was not built.

## Row 11: memory errors outside the checksums

| The node must store w | It stores a wrong value |
|---|---|
| A client sends w | A client sends v, and a bit flips before the request's first checksum |

A checksum from the client would move that moment into the client's memory, and would not exist for plain HTTP. It narrows the window by the time from the socket to the entry node's first pass, and was not built.
A wrong computation on the leader equals the right computation of another request in the same way. Only a second execution of each request could tell, and followers apply effects without reading data.

## Missing and revived rows

**An attempt that worked.** A row's checksum omits its group, and RocksDB's entry type and sequence number. A test program flipped one bit of an entry in its own memory, on RocksDB 11.8.1:

| Altered, in a memtable or the block cache | Before | With `memtable_` and `block_protection_bytes_per_key` |
|---|---|---|
| The type, from a put to a deletion | A get and a scan miss the row, and a flush makes that permanent | Each reports corruption |
| The last byte of the key | A get misses the row. A scan and a flush notice nothing; the row's own checksum would | A get still misses it. A scan and a flush report corruption |

Both options are now on. With `RepairableStore`, an altered type then made that group damaged, and left the other one readable, whether a read or the flush came first.
`EntryProtectionTest` checks only the options, since a test cannot safely alter native memory.

| CPU time in ns, three alternating runs at a load average of 100 | Off | On |
|---|---|---|
| Write and flush, per row | 3,500; 3,850; 4,075 | 4,050; 4,075; 4,425 |
| Compaction, per row | 700; 700; 1,150 | 700; 950; 1,000 |
| A get that misses the block cache | 9,300; 13,600; 14,100 | 10,400; 14,900; 14,900 |

That is about 0.3 µs per row, and so about 4 µs for the twelve rows of a save on three replicas. The runs are too noisy for more, and the headline was not timed.

**W37, what stays.** An altered key, pointer, index block or filter still hides a row from a get until a scan, a flush or the comparison reaches it.

| The leader must answer "absent" | That answer is wrong |
|---|---|
| No client has written k | A client has written k, and an error has hidden its row from every structure that a get reads |

The leader's path is the same in both, but a follower differs. So a second replica for each read and condition would close it. That is a matter of cost: it doubles the store's reads, and needs two working stores where a commit needs two logs. It was [built and reverted](second-replica.md).

**L25, the comparison of the old rows with the snapshot.** C returns after its leader A has released the log, and has k. A's snapshot lacks k.

| C must install the snapshot | It erases the last correct row |
|---|---|
| A transaction has deleted k, and its tombstone has been collected | That transaction has deleted another, absent key. An error has removed k on A, and B is a copy of A |

Outcomes name no keys, so the bytes are equal. For a revived row, C lacks a row that is older than its own state, and a comparison could notice that.
But C's own loss of that row looks the same, so the result would be a refusal whose only remedy is to choose A, as today. That half was not built.
If the correct replicas are dead, as in a move off them, every running replica is a copy of one, and nothing is left to compare.

## An independent tester's verdicts

A model that had written none of these fixes judged each row, mostly by reading. It found [L930](bugs/L930-copy-from-before-finalize.md), and agreed with all rows but the four parts below. Those became known issues, and each fix that it proposed was then tried, except the second execution.

| Part | ID | Proposed fix | Result |
|---|---|---|---|
| A copy under 250 ms older than a kill | L24 | Before each acknowledgment, store the log's durable end in an outside file, without a sync | [Fixed](outside-log-ends.md). A power cut in place of the kill stays. [L950](bugs/L950-put-back-after-a-short-recovery.md) has since been fixed |
| State without a checksum, and wrong computations | W37 | Checksums on that state, and a second execution on a follower. The argument of row 11 is wrong here, since the final record has the fingerprint of the real steps | [Three structures have checksums](second-replica.md). The second execution was not built, for lack of time |
| A hidden or revived row is served | W37 | Confirm reads and conditions on a second replica | [Built and reverted](second-replica.md): it adds a round trip to each read, and failed one seed for a cause that was not found |
| Such a row is copied | L25 | A running sum of row hashes for each group, which a snapshot's pass checks | [Built and reverted](row-sums.md): it works, but adds 0.8 store reads to a save on each replica |

It also proposed that a peer that keeps running remember a node's counter from its heartbeats. That was not tried.
