# X300: A burst of pipelined requests without a token exhausted the heap

**Found by** an independent tester of the operator's tools, a model, in 0.8.0.

**Symptom.** 600 connections each sent 1,500 `GET /livez` at once. A secured node with `-Xmx1g` exited with `OutOfMemoryError`.

**Cause.** The fix of [X2](X2-pipelined-requests-exhaust-heap.md) released a connection's whole charge when it chose to close it. The calls
stayed on the heap until the network thread ran its tasks, which it does only after reading every ready connection. Each further
connection got the same bytes again. Armeria also decoded the rest of a closed connection's read, and created a context for each request.

**Fix.** Each call releases its own charge when it has ended, whether or not its connection is open. While the total with closed connections is
over a second limit, any connection that grows beyond 16 KiB is closed. A closed connection's decoders skip their input, and its calls
are aborted at once. [Connection memory](../connection-memory.md) has the design, its cost and what failed.

**Tests.** `ConnectionMemoryTest`, with the mutations `port-closed-charge`, `port-stop-decoding` and `port-abort-calls`. The tester's script passes.

**What remains.** Such callers can still saturate the port's threads. That has no expected failure: it shows only as a delay in real time, and the simulation has no client port.
