# H7: a slow commit was restarted until it aborted

**Found by** an independent tester of the transaction core, a model.

**How it showed.** A commit whose `check_range` took 0.6 s on one shard, and which deleted a counter on another, always timed out beside 20 adds a second. With a check of 2 s, it timed out with no other client at all.

**Cause.** A younger writer ended an attempt after 50 ms times the attempt count, so an attempt of length T needed about T² / 50 ms in total. The home could not tell the sweeper's query from a blocked reader's, and ended the attempt for it after 500 ms.

**Fix.** The grace period is at least twice the longest earlier attempt, so the second attempt normally finishes. A query says whether a reader has met the intent, and one for nobody ends no attempt.

**Tests.** Both tests of `SlowAttemptTest` failed before the fix.

**Cost.** After a slow first attempt, such as one during a failover, a second stall blocks conflicting writers for up to twice as long, within the commit's timeout.
