# A second repair of the store abandoned intact rows

**Found by** reading release 0.4.0, by an independent tester of damaged disks, a model. Confirmed by a test.

**How it showed.** If a RocksDB instance was replaced while it still lacked a group, no later start read that group's rows in the instance
before it. An only replica then had no way back to them.

**Cause.** `RepairableStore.copyPreviousGeneration` opened only the previous generation.

**Fix.** It goes back through the generations, for each group as long as a generation marks it as missing. A generation that has completed
the group ends the search, even if it is unreadable, since older rows would be outdated. The first rows that an interrupted copy has moved are copied first.

**Tests.** `GenerationCopierTest#finishesAFirstRepairDuringASecond` and `#revivesNoRowsThatALaterGenerationHasReplaced`, with the patches `repair-older-generation*`.

**Cost.** A start with missing groups opens each remaining generation.
