# H800: No long backup finishes on a low disk, even without writes

**Found by** an independent tester, a model, on real processes. The fix of [H332](H332-lagging-feed-fills-disk.md) introduced it, and it is in no release. **Fixed.**

**How it showed.** On an idle node with 15 to 18% of its disk free, `backup` and `export` failed after 111 s with `SNAPSHOT_EXPIRED`. Release 0.8.0 completes both.

**Cause.** The remaining time assumes at least one reserve of writes a minute, so that a dead feed expires before a burst. Pins got the same rule, and so one that retained nothing was released, just when an operator needs a backup most.

**Fix.** A pin is released only if its age times the leader's write rate is a quarter of a reserve or more. The refusal now names the disk as a possible cause. The leader's rate and reserve stand in for those of the voter that is short of space, so a voter with a far smaller disk is protected later.

**Test.** `RetentionLimitTest.keepsAPinThatRetainsLittle`.
