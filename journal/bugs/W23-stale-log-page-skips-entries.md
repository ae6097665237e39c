# W23: a log page with `allow_stale` skipped committed entries

**Found by** an independent tester of the transaction core, a model.

**How it showed.** A reader followed a log's cursor with `allow_stale`, while another commit had a validated intent on the log. The log's shard changed its leader, and the intent's home was down. The second page had a snapshot below the first and no cursor, so 15 of 23 acknowledged entries were on no page.

**Cause.** The first page had pushed the intent above its snapshot, which only the leader's memory records. For the next leader the intent blocked from its stored minimum on, and the read started over below that. Nothing compared a log read's snapshot with its cursor's. A caller that named an older `snapshot` lost entries in the same way, with no fault.

**Fix.** A log read refuses a snapshot below its cursor's, and a stale read starts over at the cursor's snapshot at the lowest. There it waits for no intent: the earlier page was served only after every intent that could commit at or below its snapshot had been resolved in the log. A deposed leader may lack such a resolution, so this read confirms the leadership. Waiting for the home instead would have been simpler, but breaks the promise that `allow_stale` reads past an unavailable home.

**Tests.** `CursorTest#staleLogPageSkipsNoEntryAboveInheritedIntent`, `#logReadRefusesSnapshotBelowItsCursor` and `#deposedLeaderServesNoStaleLogPageWithoutItsCommittedIntent` failed before the fix.

**Cost.** One round trip to a majority for a page that falls back to its cursor's snapshot.
