# L620: `fence --standby-endpoints` accepts a standby that an earlier promotion has stopped

**Found by** an independent tester, a model, on real processes, while testing the fix of [H155](H155-fence-and-promotion-races.md). **Fixed.**

**Symptom.** A standby was promoted as a rehearsal, or its promotion was killed, and the primary went on. Later, `fence --standby-endpoints` and `promote` both exited with 0, and the new primary lacked all 20 commits since the first promotion. Only the printed times showed it.

**Cause.** The check read the standby's position, and concluded that it could apply the rest of the archive. A promotion's timestamp is final, so it cannot.

**Fix.** `fence` refuses a standby of which any shard has a promotion timestamp, before and after it fences. Without `--standby-endpoints`, it reads the marks that promotions leave in the archive ([W470](W470-two-primaries.md)). After a rehearsal it demands that option, and after any other promotion it fences, and fails if that lacks a commit. A mark precedes the choice of the timestamp, so a killed promotion has one too. A standby that cannot write to the archive is invisible without the option: the primary and the archive are the same whether or not it was promoted.

**Cost.** After a rehearsal, `fence` needs `--standby-endpoints`.

**Test.** `ArchiveTest#standbyWithAPromotionTimestampDoesNotCountAsFollowing` and `StandbyClusterTest#rehearsalLeavesThePrimaryServingAndIsNoSwitchover`.
