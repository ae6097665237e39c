# L-c: a backup of 0.1.0 can lack a counter, and nothing notices

**Found by** a model, in the changelog. **No fix is possible.** Release 0.2.0 fixed the writer.

0.1.0 omitted a counter that was folded between two pages, and computed its counts and checksums from what it wrote. Compare two histories:

1. Two transactions add to a counter, and the backup omits it.
2. Transactions with the same IDs and timestamps write a key and delete it.

Their backups differ only in the outcomes' hashes of the steps, which reveal no key, and their exports are equal. So no reader can detect the omission, and the total is nowhere in the files.

A manifest does not name its release either: `format_version` 1 covers 0.1.0 to 0.4.0. Refusing those would lose whole backups that are right. `--verify` and `restore` print a notice for that format, which is no fix.

**No expected failure.** The faulty writer is no longer in the code. A test would itself have to omit the counter from a backup and then expect it, which no reader could satisfy.
