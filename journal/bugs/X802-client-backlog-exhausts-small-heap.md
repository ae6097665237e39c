# X802: An outage ends a Java application with a small heap

**Found by** an independent tester, a model, on real processes. The fix of [H760](H760-client-limit-holds-no-stall.md) introduced it, and it is in no release. **Fixed.**

**How it showed.** An application with 192 or 256 MiB of heap sent 40,000 requests a second. When two of three nodes paused for 12 s, it ended with `OutOfMemoryError`, in 3 of 3 runs. The client of 0.8.0 survived with 128 MiB.

**Cause.** The default limit of outstanding requests had risen from 100,000 to 400,000, whatever the heap.

**Fix.** The default is one request for each 2 KiB of the heap, within those two numbers.

**Test.** `ClientOptionsTest` checks the limit. No test in CI runs the outage on a small heap.
