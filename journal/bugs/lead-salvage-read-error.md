# A transient read error counted as "no copy" in the salvage

**Found by** reading `LostValueTable.readIntactValues` in 0.4.0. Reproduced in the simulation.

**Symptom.** While the reads of a peer's blob file failed, the leader took the peer for one without the lost value, and its snapshot erased
the last copy.

**Cause.** A failed read and a wrong checksum raised the same `DamageException`.

**Fix.** A peer that could not read a row, an intent or a log entry, and has not found the value elsewhere, marks its reply as inconclusive.
So does one that released log entries during the search. Such a pass permits no snapshot and no deletion, and is repeated after 10 s.
There is no timeout, since no duration tells a bad sector from a fault that ends.

**Test.** `LastCopyTest#keepsAReplicaWhoseCopyCannotBeReadAtTheMoment`; the patch is `repair-salvage-read-error`.

**Cost.** A replica with a bad sector under a value that is lost everywhere else is repaired only after the key is overwritten or deleted.
