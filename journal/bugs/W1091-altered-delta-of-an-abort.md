# W1091: A memory error in an add that then aborted defeated the counter's bounds

**Found by** an independent tester of the checksums that narrowed W37, a model, on real processes whose heap it altered. **Fixed.**

**Symptom.** One bit of a pending delta flipped on the leader, and its transaction aborted. The node logged nothing. It then refused a legal add, and let 20 concurrent adds raise a counter with a maximum of 5 to 21.

**Cause.** Only a commit verified the delta. An abort subtracted the altered delta from the key's sum of pending deltas, which stayed wrong.

**Fix.** `KeyState.countUse` verifies the delta whenever it changes those sums. Every commit and abort passes through it, so the commit's own check is gone. The sums themselves still have no checksum, like the other bookkeeping in the [fault model](../../docs/guarantees.md#fault-model).

**Test.** `MemoryErrorTest#stopsBeforeTheAlteredDeltaOfAnAbortIsSubtracted`.
