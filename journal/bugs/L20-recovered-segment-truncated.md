# L20: the log truncated a recovered segment that was still being copied

**Found by** reading, and then shown on real processes by an independent tester of damaged disks, a model, in release 0.4.0.

**How it showed.** After a restart, a blob file's name was deleted under a single node. Over 300 of 450 values were lost, although the
collector copies such a file from its open descriptor.

**Cause.** The blob file was also a log segment. After a restart each owner has its own descriptor, and knows nothing of the other. The
log saw a link count of 1, and freed the file in steps, by truncating it.

**Fix.** The log only unlinks a recovered segment.

**Test.** `SegmentAllocationTest#keepsTheContentOfARecoveredSegmentWhoseLinkWasDeleted`, with the patch `storage-recovered-segment-content`.

**Cost.** The segments of an earlier process are freed in one step each, which can delay a sync on a device that discards blocks. Not measured.
