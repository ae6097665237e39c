# L-c: a backup of 0.1.0 can lack a counter, and nothing notices

**Found by** a model, in the changelog. **No fix is possible.** Release 0.2.0 fixed the writer.

0.1.0 omitted a counter that was folded between two pages, and computed its counts and checksums from what it wrote. Compare two histories:

1. Two transactions add to a counter, and the backup omits it.
2. Transactions with the same IDs and timestamps write a key and delete it.

Their backups differ only in the outcomes' hashes of the steps, which reveal no key, and their exports are equal. So no reader can detect the omission, and the total is nowhere in the files.

A manifest does not name its release either: `format_version` 1 covers 0.1.0 to 0.4.0. Refusing those would lose whole backups that are right. `--verify` and `restore` print a notice for that format, which is no fix.

**Expected failure.** `OmittedCounterTest#backupFromDuringAFoldIsRefusedOrHasTheCounter` reads a backup that unchanged 0.1.0 wrote. It passes `--verify`, and has the outcomes of 300 adds but not their counter. Only a refusal could pass this test. The control is the next backup of the same node, which has the counter.

`omitted-counter.zip` came from one node of `4b2d922` with one shard:

1. Put two values of 256 KiB, so that the second page ends just before the counter.
2. Commit 300 adds from 100 threads. The counter is then hot, so its last deltas are folded only 15 s later.
3. Start `backup --max-mib-per-second=0.003` at once, which waits 83 s before its third page. Then make the second backup, without a limit.

Twenty or 32 sequential adds in step 2 did not show the bug.
