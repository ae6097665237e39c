# X841: A node halts if another program takes the rest of its disk

**Found by** earlier reviews, as a part of [H17](H17-stalls-for-safety.md). **Fixed.**

**How it showed.** The first write that failed with `ENOSPC` ended the process with code 70. It stayed down after the space had returned, unless a supervisor restarted it.

**Cause.** The log and RocksDB refuse everything after a failed write, and only their recovery ends that.

| Option | Verdict |
|---|---|
| A ballast file that the node deletes | A program that keeps writing takes that space too |
| Repeat each write until it fits | Possible for the log. RocksDB needs a resumption of its own, and the map, the marks and the blob files each need a loop. Not built |
| Close the node, and start another in the same JVM | Not built. Closing runs code of a node in an undefined state, and threads would keep their pinned cores |
| Replace the JVM with `execv` | Built. For the data it equals the halt and a restart, and it covers every write with one rule |

**Fix.** `FullDiskRestart` replaces the JVM, which keeps its process ID. The new one starts the node once 32 MiB are available, or after 30 s, since a start can itself free space. If that start has no space either, the same repeats.
A failed *sync* still halts the node ([P5](P5-compaction-enospc-retried.md)), and so does a first start without space.

The first version logged a fatal error only after that check. Where the native linker was unusable too, the node then exited without a word, which `FoundingTest#exitsIfANativeLibraryCannotBeLoaded` showed.

**Tests.** `BlockedSyncShutdownTest#resumesAfterAWriteWithoutSpace`, with the mutation `halt-full-disk-restart`. It replaces an expected failure in the simulation, whose nodes have no process to replace.

On three real nodes with 600 MiB each, at 300 saves/s on an overloaded machine, another program kept one disk full for 80 s. That node was ready 23 s after the space had returned, and all records verified. With all three disks full for 50 s, all were ready after 10 s.

**Cost and limits.** The node is down while its disk has no space, and counts as restarted afterward. Before Linux 5.11 or glibc 2.34, it still exits with 70.
