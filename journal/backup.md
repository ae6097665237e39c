# Backup, restore and import

## Problem

A backup must hold whole transactions and the outcomes that agree with them, while saves continue and leaders change. A restore must not let an old ID apply twice. Neither may cost the save path anything. The options below were compared by reasoning; only the chosen ones were built.

## Reading a snapshot

| Option | Result |
|---|---|
| Copy RocksDB checkpoints | Not chosen. A store holds many groups at different log positions, with unresolved intents, so a restore would have to settle them. It also fixes the shard count and the row layout. |
| A storage snapshot held by each leader | Not chosen. It dies with the leader, and the copy of that shard then cannot continue at the same timestamp. |
| Logical pages at a pinned timestamp | Chosen. The pin is a log entry and the cursor is a row key, so any later leader continues, and nodes keep no session. |

The pin entry is also a barrier. The leader raises its floor to the snapshot and then proposes it, so every flip and intent that can commit at or below the snapshot precedes it in the log. Once no such intent remains, the shard's content at the snapshot is final. Pages therefore need no per-key waiting and no confirmation of leadership.

Commits above the snapshot are left out of the outcomes: keeping one would tell a retry that it had applied, when its data is missing. Aborts have no timestamp, and agree with any snapshot, so all are kept. The outcome horizon is read after the copy, since a purge during the copy would otherwise leave an ID with neither a record nor `EXPIRED`.

## Restoring

Restoring through ordinary commits would assign new versions and could not write outcomes. So pages are log entries that write rows blindly, which makes a repeated load harmless. Each shard is fenced before any is loaded, and all are loaded before any resumes.

The first design only refused new requests while fenced. Review found a hole: a commit that began before the fence has already seen "no record" and cached "absent", and can flip after a short restore, which applies an old ID twice. Waiting for the leader to go idle needs a list of every asynchronous step. Instead the fence is the leader's last proposal, and its whole state is then replaced, as at a change of term. Attempt numbers continue from a higher range.

The oracle is raised by a message that is neither replicated nor acknowledged. That suffices because the restore finishes only after fetching a tick above the snapshot, and a tick is issued only below the replicated ceiling.

## Import

| Option | Result |
|---|---|
| The restore path | Not chosen. It needs a fenced, empty cluster. |
| Transaction IDs derived from the file | Not chosen. Correcting one bad line changes the batches and so their IDs, and an aborted batch would use up its ID. |
| Batches conditioned on absent keys, and a comparison after a conflict | Chosen. A rerun needs no state. It costs one aborted transaction and one read per batch. |

Two runs imported 1,000,000 notes of 2 KiB in 22.8 s each (3 nodes, 60 shards, a shared machine). `--dry-run` took 16.3 s, so the single parsing thread is most of the limit. It stays single: 30 million notes extrapolate to 12 minutes, and Jackson's stream gives encodings and line numbers without further code.

## Retention

The period is replicated shard state, not a node option, so that nodes cannot disagree. The horizon follows the lower of the oracle's time and the leader's wall clock, because it can never be lowered again. Purging by range deletion was rejected: random and hashed IDs sort between the old version 7 IDs. The leader scans and proposes the IDs, at a pace that follows the shard's commit rate.

## Effect on saves

With retention off, the save path gains a few comparisons and two stores per command; this was not measured. `cedarleaf` at 3,000 saves/s was run for 15 s, alternately without and with a backup of 2.3 to 2.9 GB at the default 64 MiB/s:

| Round | Commit p50 / p99 without | With | Load average |
|---|---|---|---|
| 1 | 9.3 / 37 ms | 8.3 / 37 ms | 37 |
| 2 | 9.9 / 68 ms | 25 / 180 ms | 39 to 47 |
| 3 | 40 / 150 ms | 5.8 / 64 ms | 57 to 72 |

Every run held its rate and verified. Other work on the 32 cores caused more variation than the backup, so the runs bound nothing finer. The default rate still needs a measurement on quiet machines.

## Faults

`BackupRestoreTest` kills the oracle's node during a backup under `cedarleaf` load, checks that notes, counters, log entries and outcomes describe the same saves, and restores into another shard count. The seeded simulation does not run these requests.

One longer run covered what that test is too short for. A backup of 3.0 GB was paced to take 183 s, beyond both the snapshot lifetime and the pin's first lifetime. Meanwhile 100,000 notes were overwritten, and a node was killed and restarted. The restore into 24 shards was killed during its load, and reads were refused. The second restore lost a node and finished in 43 s. All 1,000,000 imported notes then had their content from before the overwrite.
