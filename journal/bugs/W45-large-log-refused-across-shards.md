# W45: a large log and a value were refused if they were on different shards

**Found by** independent testers of the transaction core and of the clients, both models.

**How it showed.** A client's transaction read a log of 36 MB and a value of 100 KB, and got `LIMIT_EXCEEDED`. With both keys on one shard, it got every entry.

**Cause.** Each shard shortened its logs to the whole limit of 32 MiB, and the entry node refused the sum.

**Fix.** The entry node drops the oldest log entries as each part arrives, until the result fits, and gives those logs a cursor. It refuses only if keys and values alone exceed the limit.

**Tests.** `LargeLogReadTest#logsOfSeveralShardsAreShortenedAndContinue` failed before the fix.

**Cost.** A result above the limit is parsed and copied once more on the event loop.

**Still open.** Large logs on many shards can get `OVERLOADED` on an idle node, on every retry. A tester of the fix, a model, read 8 logs of 24 MB on 8 shards with 512 MiB of heap, and 6 of 6 reads were refused; on one shard they were shortened. 0.4.0 refuses them too. Each shard loads up to 32 MiB at once, and the entry node keeps each part's whole charge after it has dropped entries. Which charge fails first on a real node is not known. It was found too late for a fix to be tried. `LargeLogReadTest#logsOfSeveralShardsNeedNoMoreMemoryThanTheShortenedResult` is the expected failure, and covers the entry node's charge only.
