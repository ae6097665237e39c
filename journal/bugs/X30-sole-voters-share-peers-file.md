# X30: sole voters on one machine shared one file of peers

**Found by** an independent tester of the operator's tools, a model, in release 0.6.0.

**How it showed.** A single founder and two joiners had one machine ID, and data directories under one parent. The founder's decommission halted nodes with exit code 70 in 4 of 4 runs, and one joiner then waited as an old copy without end.

**Cause.** Each group has one replica on one machine, so the joiners became sole voters too. All wrote `cedartx-CLUSTER.peers` through the same temporary file, and a joiner compared its map with the version that the founder had recorded.

**Fix.** Every node but node 0 has its ID in the file's name. A joiner whose `node.meta` names the shared file still reads its addresses at the next start, but never writes it or reads its version. The only other file outside the data directory, the counter, already had the node ID.

**Tests.** `GrowthRecordTest#joinerThatIsASoleVoterDoesNotWriteTheFileOfTheFounder` and `#upgradedJoinerReadsOnlyTheAddressesOfTheSharedFile`, with the patches `founding-growth-record-node-id` and `founding-growth-record-shared-file`.

**Regression.** A tester of the fix, a model, showed that an old copy from 0.6.0 whose `node.meta` names no file no longer waited for the peers in the shared one. It now reads that file until it has its own (`#joinerWithoutARecordedFileReadsTheSharedFileUntilItHasItsOwn`).

**Cost.** None.
