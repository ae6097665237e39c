# Review of the documented assumptions

The manual of 0.1.0 excused several losses by a warning. Each such statement was either enforced in code, or is
shown here to be impossible to enforce. Statements that describe only a refusal, a delay or a size limit are omitted.

## Enforced

| The manual said | Now |
|---|---|
| Founders that all restart with empty disks create a new cluster | They wait for `node init` ([founding.md](founding.md)) |
| A single founder without `--join` founds another cluster on an empty disk | It refuses to start |
| Never restore a single founder's disk from before the growth | It asks the recorded peers first, and catches up |
| At most one disk of a shard is wiped or damaged | Empty and damaged replicas are lost, and enough of them block the group |
| Restore or wipe a data directory as a whole | A missing log is a lost replica, and a store behind its log a damaged one ([corruption-repair.md](corruption-repair.md)) |
| Wipe a node whose `node.meta` is damaged | It keeps its data, and repairs the file |
| Exit code 3: delete the data directory | No exit code of the JVM has that meaning |
| At most one process runs as each node | The membership names each voter's process |
| Disk loss is tolerated only in a group that always had three voters | A voter is added in two entries, so two voters suffice |
| A read returns the newest 1,000 log entries | Inside a transaction it is complete or fails ([client-defaults.md](client-defaults.md)) |
| Keep clients away from a cluster before its restore | Running clients refuse the new cluster ID, and `restore` refuses a cluster that was written to |

## Found by a second reading

Each needed a second fault, a memory error or an operator. Each now has a test and a rule-removal patch.

| Gap | Now |
|---|---|
| A founder that is wiped during a move to it, and copies a map from before the move, takes the replica for new | It is lost if a candidate names another of its processes while its log does not list it, or while the process that created it runs. After a partial refill and a further restart it is a rolled-back disk, which the one-disk assumption covers. A durable mark (c68e039) caught that case too, but also condemned new voters that had merely restarted: about 35 of 50,000 seeds stalled |
| A replica whose digest differs from the majority's served until the end of the scrub pass | It hands over its leadership at the second mismatch |
| `trust-disk` dropped the map's committed position, which is evidence of a loss | Only `--accept-data-loss` drops it |

## Found by a third reading, for 0.3.0

The second reading had left wrong answers that the manual merely described.

| The manual of 0.2.0 said | Now |
|---|---|
| Without a majority of equal digests, the group keeps serving | It refuses, also after a restart ([quarantine.md](quarantine.md)) |
| A replica that differs hands over its leadership at the second mismatch | It stops serving at the first, whether or not it finds a successor |
| An old copy of a single founder never serves alone | That was false without the growth file. A missing or truncated file now means a wait ([founding.md](founding.md)) |
| Upgrade one node at a time | That never formed a majority. The manual now stops the whole cluster |

## Impossible to enforce

Each argument gives two executions in which the reachable nodes have the same state and receive the same messages.
They must serve in the first, so they also serve in the second.

| Assumption | Must serve | Cannot be told from |
|---|---|---|
| At most one disk of a shard is *rolled back* | All three replicas stop at time t, and restart | C stops at t. A and B commit, are restored to their copies from t, and all restart |
| A single founder's *machine* is not rolled back | The only node restarts | It grew. Then its disks and options were all restored, and its peers are cut off |
| The disk of a group with one voter is not rolled back, also while its first move is unfinished in every map | The voter restarts | It committed alone, and was restored |
| No copy of a process's memory is resumed | A leader resumes from a pause | Its copy resumes, with the same nonce and messages. Only the hypervisor could tell them apart |
| `fsync` is durable | A power cut at t | A later power cut, after which the disks hold only what they held at t |
| A checksum detects damage | A block was written with this content | Damage produced that content and its checksum |
| A row is not altered before its checksum is computed, until a comparison finds it | The leader stored this row, and one follower is dead while the other's store is damaged or slow | A memory error produced the row. Comparing each read with a second replica would need two working stores where a commit needs two logs, and errors after that comparison would remain |
| A founder's copy from before 0.3.0 is not restored to a location without a growth file | A one-node cluster of that release is upgraded | That cluster grew, and its old copy starts on a new volume, cut off from its peers |
| Files in `marks/` are not deleted | A replica restarts after its repair has removed the mark | The mark was deleted by hand. That is a rollback of part of the disk, and counts as one. This was wrong for lost replicas ([L23](bugs/L23-deleted-marks.md)) |
| A client without a configured cluster ID reaches the intended cluster | Its only reachable endpoint belongs to that cluster | The endpoint belongs to another. The client was given nothing that tells them apart |

A witness outside the cluster, or a hardware counter, would be one more disk that is assumed not to roll back.
The growth record is such a witness where it costs one write per join. Detecting every rollback would cost one
for every commit.

## Chosen by the caller

None of these happens under default settings.

| Statement | Why it stays |
|---|---|
| `trust-disk` on an old disk loses commits | The command exists to replace evidence that the nodes lack. It asks for confirmation, and a lost replica needs `--accept-data-loss` |
| A restore loses the commits after the backup | They are not in the backup. The new cluster ID tells the clients |
| An expired ID may have applied | Retention is off by default, and the answer is `EXPIRED`, not a wrong outcome |
| A data command that is repeated without its ID applies twice | Two requests with different IDs are two transactions |
| `"any"`, `"absent"`, `allow_stale`, and HTTP reads without conditions | Each is written in the request, and does what it says |
| `import` is many transactions | Each record is atomic, except a very large log, which a rerun completes |
