# H2: a nearly full node refused deletes for good, and never finished a repair

**Found by** an independent tester of repair, a model.

**How it showed.** On a disk of 600 MiB, deleting a tenth of the data raised the free space from 68 to 101 MiB, and yet the node went from "nearly full" to "full". It then refused deletes too. A repair with 16% free ended in the same state, and its replicas never took their snapshots.

**Cause.** The next compaction counts as used space. `CompactionSpace` estimated it as level 0 plus the first level with files, up to an eighth of the disk. An urgent compaction and a repair both leave all rows in the last level, which was then counted. RocksDB would not have rewritten it: level 0 goes to an empty level once the last one exceeds the base level's target size. No write was left that could create such a level.

**Fix.** The estimate uses the level that RocksDB reports as `rocksdb.base-level`.

**Test.** `CompactionSpaceTest#countsTheLastLevelOnlyIfLevel0IsMergedIntoIt`, with the patch `disk-full-base-level`.

**Cost.** None.
