# H75: a node logged its halt and never exited

**Found by** an independent tester of [X23](X23-compaction-at-start-exhausts-disk.md), a model, on a real process.

**Symptom.** In 2 of 8 halts of [X26](X26-concurrent-compactions-exhaust-disk.md), the process stayed until SIGKILL, so no supervisor would restart it.

**Cause.** `Runtime.halt` calls `exit`, whose handler joins RocksDB's threads. One of them was reporting its own error to `CompactionFailureListener`, and waited for a lock of the stopped JVM.

**Fix.** After a fatal error, the node calls `_exit`, which runs no handler. So does a stop by signal, which leaves the databases open during the start. The other exits close them first.

**Test.** `ProcessExitTest`, with the patch `halt-exit-handlers`.

**Cost.** A halted JVM leaves its `hsperfdata` file behind, as after SIGKILL.

## An `Error` during the start

**Found by** a developer, a model, in a review of the other exits.

**Symptom.** A node whose data directory is mounted `noexec` printed an `UnsatisfiedLinkError` for RocksDB's library, and neither served nor exited.

**Cause.** An `Error` ended only the main thread, and the servers' threads kept the process alive.

**Fix.** The node halts with status 70.

**Test.** `FoundingTest#exitsIfANativeLibraryCannotBeLoaded`, with the patch `halt-startup-error`.

## SIGTERM during the start

**Found by** an independent tester of the storage fixes, a model, on a real process.

**Symptom.** A node got SIGTERM during its start, and a running compaction then got `ENOSPC`. In 5 of 6 runs, it never exited.

**Cause.** The first fix left `Runtime.halt` in the shutdown hook.

**Fix.** The hook calls `_exit` too. A node's one remaining `System.exit` follows the closing of its databases, also after a failed start.

**Test.** `BlockedSyncShutdownTest#exitsWithZeroOnSigtermAlthoughAnExitHandlerBlocks` sends SIGTERM to a ready node, with the patch `halt-sigterm-exit-handlers`.
