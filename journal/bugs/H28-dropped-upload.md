# H28: a large commit was not resent after its connection was silently dropped

- **Found by** an independent tester of the fix of H4, a model. It is a regression of that fix.
- **How it showed.** A proxy discarded the bytes of one connection. The Java client did not resend a commit of 64 KiB before its timeout, nor the TypeScript client one of 5 MB.
- **Cause.** Neither client could see whether an upload advanced. The Java client took answers on a second connection for progress. The TypeScript client's allowance of 1 s per megabyte left no time for a resend.
- **Fix.** The node reports the progress. A gRPC stream that asks for it gets an empty batch every 100 ms while a message arrives, and answers on the second connection bridge only 3 s without one. The TypeScript allowance ends a third of the timeout before the deadline. The client then asks the node when the upload's last bytes came, and keeps a send that advances.
- **Rejected.** Only limiting both waits would abort the slow uploads of H4 again. A second copy beside the first would halve their bandwidth.
- **Tests.** `DispatcherTest#resendsALargeRequestWhoseUploadDoesNotAdvance`, `RequestStreamTest#reportsASlowlyArrivingMessageOnlyIfTheCallAsks`, and `tests/client-upload.test.ts` against a real node. `DispatcherTest#waitsForALargeRequestWhileItsUploadAdvances` replaces a test that asserted the bug.
- **Cost.** Three optional headers. Without the reports, as from a node of 0.5.0 or behind a proxy that buffers whole bodies, a slow upload is resent when those limits end.
- **Since 0.8.0.** The [health reports](../client-health.md) replace the stall queries and the separate probes. `TransferTest` has the Java tests of large messages.
