# H25: lost values keep a move off a dead node from ending

**Found by** an independent tester of the fix of [L17](L17-move-deletes-last-copy.md), a model, by reading.

**How it shows.** While a shard has lost values, the decommission of a dead node replaces its voter, but never ends, and the move counts toward `--max-moves`.
By reading, a replica with lost values that cannot read its own log also keeps that log.

**Cause.** Since that fix, a move ends only after the removed node has been asked for the lost values. A node that is gone for good never answers.

**Fixed in part.** Such a move no longer counts toward `--max-moves`, so it delays no other rebuild ([H15](H15-membership-changes-do-not-end.md)).

**Still open.** The decommission does not end. In one history the node is gone for good, and in the other it returns a moment later with the last copy. No running process
can tell them apart, and ending the move would lose a value in the second. The stall ends once the lost keys are overwritten or deleted.

**Safety requires this wait.** A timeout, as for [H15](H15-membership-changes-do-not-end.md), only moves the second history to a later time. Ending the decommission but keeping the node's data is no better:
a decommissioned node exits at its start, so no replica could ask it. The wait costs no availability, since the shard already has its three new voters. Overwriting or deleting the keys that `status` lists is the operator's decision to give them up.

**Test.** `LastCopyTest#decommissionsNodeThatIsGoneForGood`, an expected failure.
