# H4: both clients took a slow transfer for a dead node

- **Found by** an independent tester of the clients, a model.
- **How it showed.** At 16 Mbit/s, a read of 8 MiB received over 110 MiB and failed. So did a commit of that size.
- **Cause.** The Java client counted only whole messages as contact, and its probe queued behind the transfer. The TypeScript client aborted each send after a third of the timeout.
- **Fix.** Arriving bytes count as contact, and restart the resend timer. gRPC reports no upload progress, and its window updates come only every 2 MiB, so the Java client probes the node of a large request on a second connection. An assumed slow rate was rejected: it would have held 8 MiB at a paused node for most of the timeout. The TypeScript client's probes already have their own connection; its timed resend allows large bodies 1 MB/s. A reviewer, a model, then showed that a router's queue of 1 s still failed the probe, so a large send outlasts a failed probe by up to 3 s.
- **Tests.** `DispatcherTest.waitsForAResponseWhileItsPartsArrive` and `waitsForALargeRequestWhileItsUploadAdvances`, `GrpcTransportTest`, and `tests/client-transfer.test.ts`.
- **Cost.** If only the main connection is silently cut, a large Java request waited for its timeout, until the fix of [H28](H28-dropped-upload.md). A large TypeScript request leaves a paused node up to 3 s later.
- **Second fix.** Both clients ignored the upload progress of a request below 64 KiB. An independent tester of the clients, a model, saw a commit of 60 KB at 12 KB/s end as unknown, although it needs 5 s. The reports of [H28](H28-dropped-upload.md) now count from 4 KiB, below which a request arrives before a probe's timeout on such a link. A node had also recorded no progress for a small HTTP body. It sees gRPC bytes only in frames of 16 KiB, so the Java client's allowance for a pause shrinks in proportion below that size. `DispatcherTest#waitsForASmallRequestWhileItsUploadAdvances` and the upload of 60 KB in `tests/client-upload.test.ts` failed before. On three real nodes behind one link of 12 KB/s, `put` of 60 KB committed in 2 of 2 runs, against 0 of 2. The first report needs two frames, so below about 11 KB/s the Java client resends such a request after 3 s, and the copies share the link. The cost: on a silently dropped connection, a Java request of 4 to 64 KiB moves after up to 3 s instead of 0.8 s.
- **Third fix.** After the second fix, a Java commit of 20 KB needed 9.1 s instead of 5.4 s once all of the client's connections had been silently dropped, as an independent tester of the clients, a model, measured. It waited 3 s at each of three nodes, and the client reconnects only when no node is left. A request below 64 KiB now waits for an upload without any progress at one node only. `DispatcherTest#reconnectsWithoutDelayForASmallRequestIfAllConnectionsAreDropped` failed before. The cost: after such a stall, a resend has 0.8 s to deliver its first frame, as before the second fix. Larger requests still wait at each node.
- **Fourth fix.** The third is undone. Another independent tester, a model, showed that commits of 30 to 60 KB on links of 8 to 16 KB/s ended as unknown with it: each resend left after 0.8 s, before its first frame had arrived. In its place, the client probes the next node while an upload has no report, so a dropped connection there is known before the resend. That tester wrote the change and ran it on real nodes. `DispatcherTest#waitsForTheFirstProgressReportOfAResentUpload` failed before, and the third fix's test still passes. The cost is up to five probes a second to one more node.
- **Since 0.8.0.** The [health reports](../client-health.md) replace the stall queries and the separate probes. `TransferTest` has the Java tests of large messages.
