# H1022: A stored log end outlived a deliberate return to a copy

**Found by** an independent tester of the fix for [L24](L24-undetectable-rollbacks.md), a model, on real processes, with a timed stop. No release has it. **The procedure is corrected.**

**Symptom.** A node was upgraded, returned to its copy from 0.8.0 as the manual said, and ran that release for as long as it had run 0.9.0, within 0.75 s. At the second upgrade, it took its current log for an old copy, and refused requests.

**Cause.** The manual said to delete only the outside counter. That suspends the [slot](../outside-log-ends.md) of the log's end, but 0.8.0 counts up to the slot's value again, with the same log ID.

**Fix.** The manual now says to delete both outside files. The code is unchanged: to the node, that history looks like a real old copy.

**Test.** None, and the tester's script was not rerun with the new procedure.
