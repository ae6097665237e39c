# H25: lost values keep a move off a dead node from ending

**Found by** an independent tester of the fix of [L17](L17-move-deletes-last-copy.md), a model, by reading.

**How it shows.** While a shard has lost values, the decommission of a dead node replaces its voter, but never ends, and the move counts toward `--max-moves`.
By reading, a replica with lost values that cannot read its own log also keeps that log.

**Cause.** Since that fix, a move ends only after the removed node has been asked for the lost values. A node that is gone for good never answers.

**Not fixed.** The fix stays, because it prevents a loss and this is a stall, which ends once the lost keys are overwritten or deleted. One fix to try is to leave such a
move out of the limits, and to name it in `status`.

**Test.** `LastCopyTest#decommissionsNodeThatIsGoneForGood`, an expected failure.
