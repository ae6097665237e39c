# X7: reads of the newest log segment leaked native memory

**Found by** an independent tester of the storage engine, a model, in release 0.4.0.

**How it showed.** Under bursts of reads of recently written values above 64 KiB, an idle node grew by about 115 MiB per burst.

**Cause.** `DirectFile.copyBlocks` passed a heap buffer to an `O_DIRECT` channel. The JDK then takes a temporary buffer from the thread's
cache, and drops it without freeing it if it is not aligned.

**Fix.** Each such read allocates an aligned buffer of at most 256 KiB in a confined arena, and frees it at its end.

**Test.** `DirectReadMemoryTest`, with the patch `storage-direct-read-buffer`.

**Results.** The tester's script compares the idle node's growth after its first and its last burst, and allows 50 MiB per burst. With
three bursts on an overloaded machine it still failed: 137, 303 and 306 MiB, with only 6,400 reads in the first. I attribute that step to a late
warm-up, but did not measure it. One run of seven bursts passed: 205, 245, 255, 259, 261, 266 and 268 MiB. The tester's control had levelled off at 217 MiB.

**Cost.** One native allocation per read, in place of one on the heap.

**A run of 30 minutes,** with release 0.6.0 on a saturated machine: three nodes with 1 GiB of heap, two loops and 256 MiB of store memory, at 1,500 `cedarleaf` saves/s. Every 30 s, 16 values of 70 to 900 KB were rewritten, and 16 clients
read eight at a time for 5 s. All 2.7 million saves were verified, and all 115,000 large reads succeeded.

| Minute | 2.5 | 8.5 | 14.5 | 20.5 | 26.5 | 30 |
|---|---|---|---|---|---|---|
| Resident MiB, node 0 | 1,077 | 1,333 | 1,382 | 1,445 | 1,499 | 1,516 |
| Node 1 | 1,021 | 1,253 | 1,320 | 1,359 | 1,412 | 1,441 |
| Node 2 | 1,225 | 1,470 | 1,532 | 1,551 | 1,562 | 1,567 |
| Open descriptors, node 0 | 301 | 278 | 292 | 299 | 300 | 297 |

The descriptors are level, and node 2 nearly so. Nodes 0 and 1 still gained about 8 MiB a minute, while below node 2's size. That fits heap and caches that were still filling, but no breakdown was measured, so the run shows no bound.

**Not examined.** The resident memory with keys of 4,000 bytes.
