# An independent test of the standby

**Problem.** The [standby](standby.md) had only its author's tests. A second reader, a model, read it, and then checked recorded histories of real processes.

## Method

The primary had three nodes and 5 shards, and the standby three nodes and 3 or 7. Ten HTTP writers sent random transactions over several partitions, and recorded each request and reply.
The steps were puts with and without a TTL, deletes, adds, appends, trims and range deletions, often on one key, and some keys changed their kind. Values were empty, random, compressible, or began like a zstd frame.
Of the transactions, 15% staged steps first, and 3% were aborted by request.

Two followers started together. In random order, a run killed one follower, the backup, a primary node, a standby node and all standby nodes, and paused the other follower until the promotion.
A switchover killed `fence` once, ran `unfence`, and killed a primary node during the second `fence`. A failover killed the primary and the backup.
Three runs killed `promote` three times, and a standby node meanwhile. Every run ended with two concurrent promotions. The kills were timed, so the step that each one hit is not known.

| Check | Expected |
|---|---|
| Each ID on the standby | Every acknowledged commit up to the promotion's timestamp, with its own timestamp, and none above it. After a switchover, every acknowledged commit and abort |
| The export | Equal to a separate model that replays the commits, to `export --from --at`, and to the fenced primary's export |
| A resend of every ID without a commit, and of 30% of the others | The first outcome if there is one, and otherwise at most one commit |
| The export after those resends, new load and a kill of all nodes | Equal to the model |
| A read, a stale read, a scan and a status query on the fenced primary | `UNAVAILABLE` |

## Results

The machine was busy, with a load average of 30 to 120. No run had a violation.

| Run | Standby's shards | Commits at the promotion | Acknowledged commits lost | Until `promote` succeeded |
|---|---:|---:|---|---:|
| Switchover, interrupted promotion | 3 | 12,098 | None | 22 s |
| Switchover, interrupted promotion | 7 | 12,939 | None | 11 s |
| Failover, interrupted promotion | 7 | 8,038 | The last 1.3 s | 16 s |
| Failover | 3 | 10,837 | The last 0.9 s | 4.5 s |

In two runs the paused follower did not exit with 0. One had been paused during its first connection, which then timed out. The other had the exit code of SIGHUP, probably from the test's own shell.

## Findings from reading

| Finding | Evidence | Change |
|---|---|---|
| W120. After an interrupted promotion, a rerun with an earlier `--at` served every commit up to the first one's time. An operator who stops `promote` to leave out a bad commit would get it | Reproduced: `ArchiveTest#promotionRefusesATimeBelowThatOfAnInterruptedOne` fails without the fix | The rerun is refused |
| Two followers that start together on a new cluster can choose different times, and then one or both exit with an error. A restart joins the load | Read only | None |
| If a follower passes `--at` while `promote` verifies its files, the command fails after it has stopped the shards. The standby can be promoted at a later time, but cannot follow again | Read only | None. Stop the follower first |
| `fence` looks only at the newest change file, so it reports success although the archive has an earlier gap. `promote` then refuses at the gap, and `unfence` still works | Read only | None |

Object stores, outcome retention, lost values, full disks and the loss of unsynced writes were not tested.
