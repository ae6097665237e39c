# H65: one recovered replica of an empty directory makes all replicas of the real one old copies

Fixed. It was an outage, and lost no data.

**Found by** an independent tester of the fix for [L36](L36-directory-put-back-after-wipe.md), a model, on real processes. It is that fix's cost, but needs no client write.

**Symptom.** Two of five nodes start once with unmounted volumes. After the mount, the 4 of 10 shards that have replicas on both refuse service, although they never served meanwhile and all their disks are current.
`node trust-disk --accept-data-loss` on both nodes ends the outage, and 48 of 48 keys are readable.

**Cause.** A node has one counter, while replicas recover per group. The groups with only one of the two nodes recover within seconds, which advances both outside files.
`RollbackDetector` then marks every replica of both real directories.

**Fix.** When an old or empty directory takes over the outside counter, each of its replicas gets the mark `dormant`, which its first vote or its first contact with a leader ends.
The outside file then also holds the count at the takeover, and the groups that are still dormant. A directory that had reached that count stays current for them.
A dormant replica has stored no entry and no vote, so nothing is forgotten but a term.

| Option | Verdict |
|---|---|
| List the groups that have not recovered | Rejected. A replica votes and acknowledges entries before it knows of its admission, and that gap has no bound |
| Write the outside file before each replica's first vote or acknowledgment | Rejected. A stalled volume would block the repair. The mark ends long before an admission, and reaches the file with the next increment, so the gap is the counter's usual 250 ms before a kill. [L950](L950-put-back-after-a-short-recovery.md) has since built it, with a timeout |
| Undo L36 | Rejected. A directory that is put back after a wipe could lose commits without an error |

**Tests.** `RollbackDetectorTest#acceptsAReplicaWhoseReplacementHasNotRecovered` was the expected failure. It and the next three tests have the mutants `rollback-dormant-*` and `rollback-participated-group`.
On five real processes with 10 shards, all 24 keys were readable 25 s after the mount, with no command.

**Cost.** The outside file has a suffix of 14 bytes and a bit per group while a replica is dormant. The mark needs cluster version 2.

**Limit.** If the first empty node has recovered in a group before the second one starts, that group has continued with wrong directories. It still refuses the two real ones, which lack its later commits.
