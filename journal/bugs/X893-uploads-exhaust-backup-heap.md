# X893: uploads to an object store exhaust a continuous backup's small heap

**Found by** an independent tester, a model, on real processes. It came with writing three change files at once.

**Symptom.** With a heap of 256 MiB, a backlog of 500 MB and uploads that took 2 s, the backup exited with `OutOfMemoryError` at each start.

**Cause.** Each upload buffered a part of 16 MiB in an array that doubles, and copied that before sending: up to 48 MiB in large arrays, beside the file's own pages.

**Fix.** A part is a rope of arrays of up to 64 KiB, which is hashed and sent without a copy. The uploads of a full backup gain the same.

**Test.** `S3ChecksumTest#uploadBuffersOneCopyOfAPart` counts the allocated bytes.
