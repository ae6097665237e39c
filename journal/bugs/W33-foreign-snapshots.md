# W33: a restored cluster accepted foreign snapshots

**Found by** an independent tester of the operator's tools, a model; the third clusters by an earlier review.

**How it showed.** A put with an `absent@SNAPSHOT` token from the source, which had kept running, committed on the restored cluster, on a key that was written and deleted there. Also, `check_range` accepted the snapshots of 1 in 16 other clusters, of a source before 0.3.0 at that rate, and of any cluster if its own was never restored.

**Cause.** Only range checks and reads compared a snapshot's residue with the cluster's.

**Fix.** Every condition with a snapshot is compared, and staging refuses a foreign one.

The other variants stayed open until the fourth fix, for callers that omit the header `cedartx-cluster-id`. The TypeScript client sends it, and the Java client checks the cluster of each stream before its first request. Two histories give the same request, byte for byte: (1) the caller read snapshot S here; (2) it read S on another cluster whose ticks have this cluster's residue. The first must commit. Only a longer token or a required header would separate them, and either breaks every working HTTP program. The ticks of a source before 0.3.0 have every residue, so they are the same case.

**Second fix.** A cluster that was never restored applied no residue test, because that would expire the live snapshots of an upgrade from 0.1.0 or 0.2.0. It now tests the snapshots above the first tick that the leader's event loop has received, all of which the running release has issued. That catches 15 in 16, except snapshots from before the node's start, which expire within 60 s.

**Third fix.** The oracle's entries and checkpoint hold `residue_start`: the first timestamp above the ceiling that this release found, which is 0 in a new cluster. Each tick reply carries it, and a leader fetches a tick before it serves. So the start of a node exempts nothing. Snapshots from before the upgrade to 0.6.0 stay exempt until they expire, once, because the stored ceiling does not name the release that wrote it.

**Fourth fix.** A snapshot in a condition must [come with its cluster's ID](../unambiguous-requests.md), in the token or in the call.

**Fifth fix.** A Java `Version` was still a bare snapshot, and passed in another cluster's client 1 time in 16. It [now names its cluster](../unambiguous-requests.md#versions-and-snapshots-in-the-clients) too. A number that a program carries to another cluster is a limit of the fault model.

**Tests.** `RestoreTest#sourceSnapshotPassesNoAbsenceConditionAndIsNotStaged` and `#clusterThatWasNeverRestoredRefusesASnapshotWithAnotherResidue` failed before their fixes, as did `ResidueStartTest`. `AmbiguousRequestTest` covers the fourth and fifth over HTTP, gRPC and the commands. It replaces an expected failure in `RestoreTest`, which entered below the client port.

**Cost.** A snapshot that a caller computes, in place of one that the cluster has issued or a commit timestamp, is usually refused as expired. A tick reply has 8 more bytes, and an entry of the oracle 9.
