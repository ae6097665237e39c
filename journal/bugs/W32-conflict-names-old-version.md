# W32: a conflict named an outdated `current_version`

**Found by** an independent tester of client histories, a model.

**How it showed.** One client put versions 1, 2 and 3 of a key, and then a put that expected version 1. In a third to a half of the rounds, the conflict named version 2.

**Cause.** A validation fails at once if the key's resolved version is above the expected one. Version 3 was acknowledged, but still an intent on that shard. Conflicts of `check_range` had the same fault, and could also name the older of two adds that were resolved out of order.

**Fix.** Before it reports a conflict, the validation asks about each write intent on the key that was reported to its home before the validation began, and waits for its resolution or for the answer that the attempt is live. An answer to an earlier request does not count; a counter in `Settler` orders these events. A range's conflict takes its version from the key's head. Settling as a writer would have been simpler, but a doomed transaction would then end live attempts and hold back adds.

**Tests.** `ConflictVersionTest`; all but its last test failed before the fix.

**Cost.** A conflict on a key with such an intent takes one more round trip. If the intent's home is down, the commit aborts with `UNAVAILABLE` at its timeout, where it got an immediate `CONFLICT`.
