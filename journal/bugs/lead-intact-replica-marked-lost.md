# Lead: `detectLostLog` marks an intact replica as lost

**Found by** an independent tester, a model, by reading. The lead had two parts.

**L15 without a filtered message,** while a wiped node replays a backlog. That is the same state, named but still lost, and L15's fix covers it: the
process has acknowledged entries.

**An intact replica may be marked lost.** True, though not for the suspected case. A replica that was removed and added again refuses every candidate
that lacks the map's committed position before the check runs, and any other candidate's membership no longer names its earlier process. But a
voter that alone holds the uncommitted entry that removes it is not listed by its own log, while the next leader's log still names it. It became lost, and
with one real loss the group would have refused service. L23's fix would have made that outlast restarts.

**Fix.** The check uses the election membership, which lists a removed node until the removal is known to be committed.

**Test.** `ReplacementTest#countsAVoterWithAnUncommittedRemovalAsIntact` failed before the fix. **Cost:** none.
