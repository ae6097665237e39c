# A random ID for each log

## Problem

A loop's counter recorded only where its log ended. A deleted log that was put back after a shorter replacement therefore passed as current
([L24](bugs/L24-undetectable-rollbacks.md)). And the marks of an old log were outside it, so they also condemned the current one ([H86](bugs/H86-current-log-stays-outdated.md)).

## Where the ID is

These were compared by reading; only the last was built.

| Location | Result |
|---|---|
| `log.end`, or the segment headers | A start during read errors must invent a new ID, and the intact log can then count as outdated. The simulation would need random IDs too |
| The name of an empty file | Chosen. It has no content to damage, and the log's code does not know it. If it is deleted while the node is down, the loop's replicas are lost |

## When the counter adopts a log

The first design stored no marks, and derived them from the ID at each start. But the first replica that recovers makes the counter adopt the log, while the
others still have to know that they are old copies. It also needed a synchronous counter write within Raft's recovery.

So the marks stay, but inside the log that they describe. A start that finds an old log writes them, and then deletes its ID, because a copy shares the ID of its source and can outgrow it.
An old data directory loses its logs' IDs too. The counter keeps the previous ID and end while all replicas of the loop are marked, and then records a new ID.

**Limit.** Adoption follows a recovery by up to one tick and one increment of 250 ms. If the node is killed within that time and the previous log is put back, that log counts as current.
That was [L950](bugs/L950-put-back-after-a-short-recovery.md), whose fix adopts the log before a replica's first vote or acknowledgment. A copy taken within 250 ms of a kill had the same limit until the [outside log ends](outside-log-ends.md).

That alone loses no commit. The counter is a second defence: every restarted process votes only in an election of all voters, so one unrecognized rollback is tolerated.
On three real processes, a node recovered on an old log, committed with a second while the third was down, and got its previous log and counters back. It counted as current, and with the third it refused
all 36 scans. With the second node back, all commits were there. A loss needs a second lost disk, or the rollback of an only replica, which are in the fault model.
A counter write before each recovery was rejected: a copy taken just before the kill would still pass.

**A bug on the way.** After the loss of a counter, the log got a second ID file, and was outdated at the next start. `RolledBackLogTest#acceptsTheLogsOfAReleaseWithoutCounters` found it.

**Cost.** A loop's counter has 44 bytes instead of 36, and each increment lists the log directories. No sync is added after the first.
