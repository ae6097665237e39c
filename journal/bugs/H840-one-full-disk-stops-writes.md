# H840: One voter's full disk stops its shards' writes

**Found by** earlier reviews, as a part of [H17](H17-stalls-for-safety.md). **Fixed.**

**How it showed.** With one of three disks below its reserve, every save on that node's shards got `DISK_FULL`, until an operator freed space or stopped the node.

**Cause.** The leader refused by the fullest voter, [by design](../full-disks.md).

**Fix.** `GroupSpace` ignores a full voter while a majority reports two reserves available. [The design entry](../full-disks.md#one-full-disk) has the rules that this needs.

**Tests.** `FullMinorityTest`, with the mutations `disk-full-minority`, `disk-full-leader`, `disk-full-small-entries`, `raft-full-disk-retry` and `raft-full-disk-log`. `KnownOutagesTest#commitsWhileOneVoterHasFullDisk` was an expected failure.
Two tests required the bug. `FullDiskTest` keeps its assertions, but its other disks now have 1.5 reserves left. The first part of `faults scenario full-disk` now requires that no save fails beside one full disk.

On three real nodes, one with a disk of 200 MiB, 450 s at 600 saves/s failed no save and verified. That disk was full for over four minutes, and kept 10 MiB free at each sample. Its node was ready 22 s after the disk had been enlarged.

**Cost.**

- The shard has two current copies once the full node stops storing entries. If one of those two then fails, reads stop too, as after any second failure.
- After a shortage of over two minutes, the node needs snapshots, and the first offer erases its outdated rows.
- `ReplicaReport` has a new field. A node of 0.8.0 never sets it, so the old rule applies until a majority of the shard is upgraded.
