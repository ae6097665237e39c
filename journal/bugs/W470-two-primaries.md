# W470: two clusters can confirm commits after a promotion

**Found by** a model, by reading the manual. **Fixed** wherever the old primary can learn of the promotion.

**Symptom.** `standby unfence` succeeded after a promotion, and an old primary that returned served without any limit. Both clusters then confirmed commits.

**Cause.** Nothing flowed from the standby to the primary. The archive is the only thing that both can reach.

**Fix.**

- `promote` writes a mark into the archive before it chooses its timestamp.
- `unfence` refuses if the archive has that mark, and also if it cannot read the archive. The fence stores the archive's location in the shards, so the documented command without an argument still works.
- The continuous backup lists the marks every 2 s, and fences each shard by itself. That also restores a fence that an accepted loss has ended ([P407](P407-loss-restores-retention.md)).

`unfence` and `promote` need no mutual exclusion, which an earlier design assumed. If `unfence` misses a mark, the history is that of an `unfence` followed by an unplanned promotion, and the backup fences the primary again.

| Choice | Why |
|---|---|
| A promotion fences the primary by default, and a rehearsal needs `--rehearsal` | The two differ only in the operator's intent. A wrong fence is an outage that `unfence --force` ends, and a missing one loses commits |
| Not: fence only if the archive had stalled before the promotion | It guesses that intent from timing, and misses a primary that only its clients cannot reach |
| A promotion that cannot write its mark goes on, and [says so](L920-holes-in-the-promotion-mark.md) | The manual permits read-only credentials, and a full or failing archive must not block the recovery from a disaster |
| A plain `promote` after a completed rehearsal warns, and writes no takeover | That cluster has none of the commits since the rehearsal. A repeated command would also undo an `unfence --force`, which leaves the same mark |
| The marks are in no subdirectory | One that `promote` created as another user would fail every listing of the backup |

**What cannot be fixed.** Take a primary that receives nothing from the archive: its backup is down or cut off, or the standby cannot write to what the backup reads.

1. The standby has been promoted. The primary must refuse commits.
2. Nothing has been promoted. The primary must commit, or each outage of the backup or the archive would be an outage of the primary.

The primary's nodes, its backup and `unfence` get the same messages in both. A primary that has just restarted is in the same position until its backup has connected. A lease from the archive would decide for the first history, at the price that the second states, and would rest on clocks.

**Cost.** The backup makes two more requests to the target every 2 s. A script that rehearses a promotion must add `--rehearsal`. `unfence` needs the archive, or `--force`. At cluster version 1 it checks only an archive that the operator passes, and otherwise relies on the backup.

**Tests.** `StandbyClusterTest#unfenceRefusesAfterAPromotion`, `#backupFencesAPrimaryThatReturnsAfterAPromotion` and `ArchiveTest#backupDoesNotFenceForADismissedTakeover`. A late copy of a failed `unfence` is [L308](L308-late-unfence.md).

**Expected failure.** `StandbyClusterTest#primaryThatReturnsWithoutItsBackupConfirmsNoCommitAfterAPromotion`, on real processes: both clusters confirm a commit. Its control is `#backupFencesAPrimaryThatReturnsAfterAPromotion`, in which the backup runs.
