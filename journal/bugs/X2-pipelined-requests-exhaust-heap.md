# X2: Pipelined requests with unread responses exhausted the heap

**Found by** an independent tester of the limits, a model, in 0.4.0.

**Symptom.** Six connections without a token pipelined `GET /v1/cluster` and read nothing. The node exited with 3 after about 710,000 requests.

**Cause.** Armeria decodes and serves every pipelined request, disables Netty's write watermark, and keeps each call until its response
is written. Reading its source showed more ways to the same end, none of which needs a token:

| Way | What stayed in memory |
|---|---|
| HTTP/2 streams with a window of 0 | 4,096 calls and responses on each connection |
| A body on a route that does not read it | Up to 4 MiB for each such stream |
| A unary call to the admin service | Up to 10 MiB, buffered before authentication, without a timeout |
| `PING` and `SETTINGS` frames, malformed requests | Their replies, which no service sees |
| `OPTIONS *` | Its reply, which no decorator sees ([P6](P6-small-broken-promises.md)) |

**Fix.** `OpenCallLimit` charges each open call, its response and the connection's queued frames to one of two pools of the node: 16 MiB for
callers without a token, and half the budget's size for the others. At the limit it closes the connection that holds the most.
Bodies that no service reads are discarded, and the admin service streams its body, up to 128 KiB.

Rejected: a refusal, since it is one more unread response; and pausing each connection, since one read can hold 3,600 requests and
the sum over 10,922 connections would have no bound.

**Tests.** `ClientServerTest`, `AnonymousCallerTest` and `SecureClusterTest#closesAConnectionThatReadsNoAcknowledgmentOfItsPings`; the patches are `port-open-calls`, `port-queued-frames` and `port-admin-streaming`.

**Cost.** One lock and one map update at the start and the end of each call, and two for each socket read; not measured. A client with
more than about 22,000 open calls on a heap of 1 GiB loses its connection.

**A gap in the first fix.** An independent tester of the fix, a model, still halted a node with 19,000 unread HTTP responses of 64 to 96 KB:
`OpenCallLimit` leaves the data routes to the budget, which charged neither outcomes nor the escapes of small results.
[X12](X12-responses-exhaust-memory.md) closed that. The same tester exhausted the heap by abandoning pipelined requests for `/metrics`:
a call's charge ended with its connection, but its work stayed in an unbounded queue. `SharedQuery` now runs the collection of metrics,
status and readiness once at a time for all callers (`ClientServerTest#queuesNoWorkForEachAbandonedScrape`, patch `port-shared-query`).
