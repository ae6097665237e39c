# H81: one large read stopped the Java client's other calls at that node

- **Found by** an independent tester of the clients, a model. It is a side effect of the fix of H4.
- **How it showed.** Beside one read of 8 MiB on connections of 2 Mbit/s, 178 of 960 small commits ended as unknown, although the other nodes' connections were idle.
- **Cause.** A node's responses share one stream. Each part of the download restarted the wait of every call at that node, so none was resent, and new calls still went there.
- **Fix.** Once a response has been arriving for 500 ms, `Router.bypassDownload` gives each new commit, staging, abort and status query to another node. One below 4 KiB is resent there, within the resend budget, if it was sent after the download began or a read waits at the same node. Without the second condition, the tester's script still had 2 unknown outcomes; now it has none.
- **Rejected.** Resending reads too: the first node still sends its response, so several large reads would share a slow link with their copies, as in H4.
- **Failed attempt.** At first, new reads went to another node too. A tester of the fix, a model, sent three reads of 8 MiB, 1 s apart, over a shared downlink of 10 Mbit/s. The downloads ran concurrently, so all three timed out, where the first had succeeded before, and they blocked every connection for commits. Calls whose response may be large no longer bypass a download: `DispatcherTest#keepsReadsOnTheConnectionOfALongDownload`, with the patch `client-download-reads`. In two reruns, the first read succeeded and no commit failed. With two reads and no concurrent commits, the first read succeeded for only 3 of 8 clients, both with this fix and before H81; the cause of that is not known.
- **Test.** `DispatcherTest#servesOtherCallsThroughAnotherNodeDuringALongDownload` and `#resendsACommitThatWasSentBeforeTheDownloadOfAReadBegan`; the patches are `client-download-bypass` and `client-download-earlier-commit`.
- **Cost.** One more hop during a download.
- **What remained.** A call waits for the download if it is a read, scan or inspection, if it has 4 KiB or more and was sent before those 500 ms ended, if the resend budget is exhausted, or if the client reaches no other node. `DispatcherTest#servesACommitDuringALongDownloadFromTheOnlyReachableNode` and `#servesASmallReadDuringALongDownload` are the expected failures. The client cannot know the size of a response in advance, so a fix needs a second stream for each node.
- **Closed** with [separate connections](../client-health.md#large-transfers) for uploads and downloads, which replace `bypassDownload`. `TransferTest` replaces the tests above.
