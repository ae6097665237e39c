# H315: Java clients and `restore` need a usable temporary directory

**Found by** an independent tester, a model.

**Symptom.** With a `java.io.tmpdir` that cannot be created, a put of 2 KiB of text threw `ExceptionInInitializerError`, a read of a compressed value was reported as unavailable, and `restore` of an archive could not load RocksDB despite `--temporary-directory`.

**Cause.** By reading, zstd and RocksDB extract their native libraries there. `Dispatcher` lets zstd's error escape, `GrpcTransport` requests compressed values without a check that it can decode them, and `SortedChanges` loads RocksDB without `NativeLibraries`.

**Fix.** Compression is an optimization, so a client that cannot load zstd asks for plain values and sends plain ones. `restore` extracts RocksDB below `--temporary-directory`, and uses `java.io.tmpdir` only if that copy cannot be executed.

**Test.** `UnusableTemporaryDirectoryTest` was the expected failure. It shows the put. Only the tester's script shows the read and `restore`.

**Cost.** A client loads zstd when it is created, not at its first large value. Without zstd, the nodes compress and decompress for it.
