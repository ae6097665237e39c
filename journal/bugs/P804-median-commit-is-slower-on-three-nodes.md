# P804: On three nodes, the median commit is slower than in 0.8.0 (open)

**Found by** a model, in [the short headline](../inlining-and-allocation.md#on-a-quiet-host) at `14fdda23`.

**How it showed.** The p50 was 0.7 ms higher with all nodes up, and 1.4 ms with one down, by the medians of three alternating runs. A save took fewer log syncs and slightly less CPU time.

**Cause.** Unknown. Fewer syncs mean larger batches, so the candidates are the [further credits for waiting requests](../late-shedding.md) and the [frame rules](../frame-waits.md). The next step is the same comparison with `87b29500`, and then a bisection.

**Test.** None, since no test asserts speed.
