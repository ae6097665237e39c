# X524: Each blob file holds a descriptor (fixed, but not for table files)

**Found by** a model that read the storage engine ([leads](lead-storage-untried.md)).

**Symptom.** By reading, a store with more files than the descriptor limit could not open the next one. 10 TiB in files of 64 MiB take 163,840, and the systemd unit allows 1,048,576.

**Cause.** `BlobFile` kept its file open from its creation, or from the node's start, until its deletion.

**Fix.** Only a store's newest files keep their descriptors: a quarter of the process's limit, divided by the core count. An older file is opened for each read, so there is no cache to maintain. A read that the closing interrupts is repeated.
A file keeps its descriptor while the log shares it, and if it has lost its name, since the collector can then still rescue its blobs.

**Test.** `BlobDescriptorTest`, with the mutation `storage-blob-descriptors`. It replaces an expected failure that opened `BlobFile`s without their store, and now also covers log segments, a start, reads and the collector.

**Cost.** A read of an older file takes three more system calls, which were not measured. Such a file is lost at once if another program deletes it. With the systemd unit and 32 cores, that concerns a loop's data beyond 512 GiB.

**What remains.** RocksDB keeps one descriptor for each table file, of up to 64 MiB. With `max_open_files`, it may no longer open every file at the start, where damaged ones are found. It was not tried.

**Expected failure.** `TableDescriptorTest#readsMoreTableFilesThanTheProcessMayKeepOpen` opens 128 table files in a process that may have 128 descriptors. Its assertion holds with 20 files, and also with `max_open_files=32`. The detection of damaged files was not checked with that option.
