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

**Not examined.** Whether this was all of the growth in a run of 30 minutes, and the resident memory with keys of 4,000 bytes.
