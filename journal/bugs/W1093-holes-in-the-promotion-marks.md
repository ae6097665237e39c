# W1093, W1094, P1095, P1096: holes in the fixes of the promotion's marks and the backup's metrics

**Found by** an independent tester, a model, on real processes, while it attacked the fixes of [W1000](W1000-fence-trusts-a-late-mark.md) and [P1030](P1030-restarted-backup-hides-staleness.md). No release has this code. **Fixed.**

| ID | Symptom | Cause | Fix |
|---|---|---|---|
| W1093 | `fence --standby-endpoints` succeeded beside a `promote --at` that was repeating its mark. The promoted standby lacked a commit from before the fence | `fence` asked the standby only whether a promotion had chosen its time | It refuses a standby whose shards a promotion has stopped |
| W1094 | A rehearsal was killed after its mark, and a real promotion could not write its own. The advised rerun exited with 0 and wrote none, so both clusters served | Any mark of a rehearsal beside a promoted standby counted as a completed rehearsal | A rehearsal writes a second, empty mark once the standby serves. Only that prevents a takeover |
| P1095 | After one transient write error, the mark stayed empty. A repeated `fence` then reported that a lossless switchover lacked commits | Every error counted as a full disk | The content is written twice before the fallback |
| P1096 | A backup that had lost its feed restarted on a full store, and reported an end 8 h in the future | The write of the gap failed before the backup asked for the clocks' correction | It asks for that as soon as it has its feed |

Two more testers reached W1094 again. At first, `unfence --force` also wrote that second mark, which covered a later promotion of a standby whose first one was interrupted. A timestamp in the mark's name (4a9d01ae) still failed if the archive had not advanced in between. Now only a rehearsal writes it, so any `promote` after a dismissal fences the primary again (`rerunOfAPromotionMarksTheArchiveAfterADismissal`).

A fourth tester paused a `promote` at its mark, and ran `unfence --force`. The promotion then ended without a mark or a warning, and both clusters served. That was left as the meaning of `--force`, whose message already says to stop the standby first; the manual now says so too. A second write of the mark would only narrow that race.

`standbyWithAPromotionTimestampDoesNotCountAsFollowing` had demanded that a stopped standby counts as following, which is W1093. It now demands the refusal.

For P1095, a test for ENOSPC was rejected. A network volume reports that only at the sync, and a missing mark is worse than an empty one. Two errors in a row, followed by a success, still leave it empty.

**Cost.** A rehearsal that is killed between serving and its second mark counts as incomplete, so a plain `promote` then fences the primary. That loses no commit.

**Tests,** in `ArchiveTest` and in the table's order: `fenceDoesNotTrustAStandbyWhosePromotionHasNoMarkYet`, `rerunOfAPromotionMarksTheArchiveAfterAnInterruptedRehearsal`, `oneFailedWriteLeavesNoEmptyMark` and `backupKnowsTheLeadWhileItCannotRecordAGap`. `promotionWaitsForItsMarkAndIncludesTheFilesBeforeIt` injects six errors instead of four, so that two whole attempts still fail.
