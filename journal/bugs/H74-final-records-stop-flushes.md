# H74: a node stopped answering once its outcomes exceeded its free space

**Found by** a developer, a model, on a real process, from a lead of [H2](H2-last-level-counts-as-compaction.md).

**Symptom.** With 99 of 400 MiB free and a reserve of 40, after about 5 million commits, scans got `UNAVAILABLE` and commits `UNKNOWN`. `status` found no problem. A larger disk ended it. The suspected `ENOSPC` did not occur, since the file manager's limit covers every table.

**Cause.** `final_records` had universal compaction, which at times merges the whole table. If that does not fit, RocksDB chooses the same merge again, and no smaller one. Each flush adds a sorted run, until the flushes of all tables wait.

**Fix.** The table has leveled compaction, whose steps do not grow with it, and `CompactionSpace` counts its level 0 like that of the others. A stalled node that was restarted with the fix served again with the same free space. Its files open as they are.

| Rejected | Why |
|---|---|
| Counting the whole table as the next compaction | A half empty disk would refuse the writes of all its shards |
| No limit on the sorted runs | Their pinned filters and the cost of a lookup would grow without a bound |

**Tests.** `FinalRecordCompactionTest`, with the patch `disk-full-final-records`.

**Cost.** Outcomes are rewritten more often: in a tester's run, their compactions wrote 465 MiB, against 138 MiB before. After an upgrade, the old runs are merged in the background.

## A regression in the urgent compaction of the outcomes

**Found by** an independent tester of the storage fixes, a model, on a real process.

**Symptom.** At 3,000 overwrites/s, compactions of `final_records` wrote 855 and 645 MiB with 76 MiB free, against 40 and 24 before the fix above. With 66 MiB free, they wrote 272 and 286 MiB, against 29. One of these four runs refused 17,909 commits with `DISK_FULL`.

**Cause.** Deletions in `data` gave every table the urgent options. Each flush then rewrote the base level of `final_records`, which freed nothing.

**Failed attempt.** That table got the urgent options only while the space for its own level 0 blocked deletions. In one run with 66 MiB free, it wrote 54 MiB in the last 50 s, against 186 and 215. But the node refused 2,600 of 180,000 commits with `DISK_FULL`, against none in two runs, so the change was reverted. The probable cause is that a larger level 0 counts against the reserve.

**Fix.** With deletions in `data`, that table also gets the urgent options once the space for its level 0 would leave less than 1.25 reserves. So it is compacted just before it would stop new data.

One node on 400 MiB took about 700 overwrites/s for 150 s, after 80,000 commits. Each cell is one run, and the four ran together on a busy machine:

| Free space | Written for `final_records`, before | After | `DISK_FULL`, before | After |
|---|---:|---:|---:|---:|
| 66 MiB | 250 MiB | 35 MiB | 0 | 0 |
| 58 MiB | 221 MiB | 87 MiB | 4,449 | 5,609 |

With 58 MiB, which is 18 above the reserve, both versions refuse 4 to 5% of the commits. The tester's rate of 3,000/s was not repeated.

**Test.** `CompactionSpaceTest#keepsTheTriggerOfFinalRecordsIfOnlyDataHasDeletions`, an expected failure before, with the mutation `disk-full-final-records-urgency`.
