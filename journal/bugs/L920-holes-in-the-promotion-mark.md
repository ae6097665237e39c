# L920, W923, P924: three holes in the mark of a promotion

**Found by** an independent tester, a model, on real processes, while it attacked the fix of [W470](W470-two-primaries.md).

| ID | Symptom | Cause | Fix |
|---|---|---|---|
| L920 | `fence` succeeded beside a stalled `promote`, whose cluster then lacked the last 20 commits | The promotion listed the archive before it wrote its mark | It lists again after the mark. A fence then either sees the mark, or has its files in that listing |
| W923 | A store answered 503 for 0.2 s. `promote` exited with 0 and no mark, and `unfence` succeeded | Every failure counted as a read-only archive | Only a denial does. Other failures are retried for `--retry-timeout`, before and after the promotion, which then exits with 1 |
| P924 | `fence && promote` could not be repeated after an interruption | `fence` failed at any mark, also at that of its own switchover | The mark has the timestamp that the standby gets at least. `fence` fails only if the archive has a later transaction |

**Cost.** An archive that fails every write delays a promotion by `--retry-timeout`.

**The rest of P924.** `unfence` without arguments, as in the manual of 0.8.0, failed for an object store and at cluster version 1. The fence now also stores the store's endpoint and region, which only the admin right can set. A fence without an archive is removed with a warning, and the backup restores it if there is a mark. A plain `promote` still fences a live primary: that manual already demanded that no client reach the primary after a promotion.

**Tests.** `ArchiveTest#promotionWaitsForItsMarkAndIncludesTheFilesBeforeIt` and `StandbyClusterTest#unfenceRefusesAfterAPromotion`.
