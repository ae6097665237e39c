# H101: a restart deleted discarded replicas without an export

Fixed in 0.8.0; no release has it. **Found by** reading the new [recovery protocol](../recovery-protocol.md#the-export).

**Symptom.** After an accepted data loss, a returning node stores the map that no longer lists its replicas, and exports them one at a time. If it restarted meanwhile, `ReplicaSet.startLoading` took
the remaining ones for interrupted deletions. An export also had no line for a range deletion, and no `expires_at`, so repeating its writes would have revived deleted values.

**Options.**

| Option | Verdict |
|---|---|
| A mark file for each pending export | Rejected. The map is durable before the loop learns of it, so a crash between the two leaves the same gap |
| Load the unlisted replica, and let the running path export it | Rejected. A half-deleted replica would be reported as lost and damaged, and would replay its log |
| Derive the obligation from the stored state | Chosen. The term of the log's last entry precedes the map's loss term, and the log is the last thing that a deletion removes |

**Cost.** A crash between the end of an export and the removal of the log repeats the export, perhaps without rows. So a repeated export never takes the name of an earlier file, even in the same second.

Range deletions come from two sources: the log's effects, and the checkpoint's pending ranges, whose entries the log may have released. An expanded range has tombstones.

**Tests.** `ReplicaExportTest#repeatsAnExportThatARestartHasInterrupted`, with the mutants `recovery-export-after-restart` and `recovery-export-unique-name`; `#exportsExpiryTimes`, `#exportsALoggedRangeDeletion` and `#exportsAPendingRangeDeletion`.
