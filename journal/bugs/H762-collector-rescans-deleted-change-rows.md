# H762: After a restart, each pass of the garbage collector scanned all deleted change rows

**Found by** a model, in a profile of three nodes from 8 to 31 s after a [power cut](../power-cut.md), beside a continuous backup. One seek in `GarbageCollector` took 12% of a core, on machines that had none to spare.

**Cause,** by reading. The collector remembers the last change row that it has deleted, so that a seek passes no deletion marker. A new process remembers none until it deletes a row. After an outage the backup is behind, so the horizon stands still and no row is deleted, but every watermark starts a pass.

**Fix.** A pass at the same horizon as the last one does not search the change rows. A row that arrives late is deleted once the horizon advances. The profile was not repeated.

**Test.** `MemoryStoreTest#searchesNoChangeRowAgainAtTheSameHorizon`.
