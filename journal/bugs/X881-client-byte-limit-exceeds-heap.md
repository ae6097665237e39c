# X881: An outage still ended a Java application whose requests had over a kilobyte

**Found by** an independent tester, a model, on real processes. It is the rest of [X802](X802-client-backlog-exhausts-small-heap.md). **Fixed.**

**Symptom.** With 384 MiB of heap and 30,000 puts of 1,500 bytes a second, a pause of two nodes for 12 s ended the application with `OutOfMemoryError`.

**Cause.** X802's fix scaled the number of outstanding requests by the heap, but left their bytes at 256 MiB. The client of 0.8.0 has that mistake too, for values above about 2 KB.

**Fix.** The default is a quarter of the heap, from 48 MiB, so that the largest request fits, to 256 MiB.

**Cost.** With less than 1 GiB of heap, a burst of large requests gets `OVERLOADED` sooner.

**Test.** `ClientOptionsTest` checks the limit. No test in CI runs the outage on a small heap.
