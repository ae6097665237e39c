# H892: a backlog of large values hangs a continuous backup with a small heap

**Found by** an independent tester, a model, on real processes. It came with reading all shards at once.

**Symptom.** With 60 shards, a backlog of 120 values of 8 MB and a heap of 256 MiB, the backup wrote no file and no message. Release 0.8.0 copied it in 30 s.

**Cause.** A read without `max_timestamp` returns a transaction of any size, and each of the 60 parts began with one. Each part also kept its page until it was the slowest again, where no file counted it.

**Fix.** No read ahead is unbounded. A part that does not advance tries one page of its share of an eighth of the heap. If that fails too, it reads without a bound, but only once the collector waits for it, and so one part at a time. Large pages count toward the current file at once. Cluster version 1 has no bounded reads, so there the heap limits the number of parts.

Limiting the parts by the heap at every version was rejected: a heap of 1 GiB would get six parts for ordinary saves too, whose pages a gateway must then merge.

**Cost.** Transactions above a part's share, which is at most 4 MiB, are read one at a time, after two empty pages each. The tester's backlog of 960 MB took 21 s in one run on a busy machine, in files of 24 MB.

**Test.** `ArchiveTest#largeTransactionIsReadOnlyOnceItIsAwaited`, which checks the reads and not the heap.
