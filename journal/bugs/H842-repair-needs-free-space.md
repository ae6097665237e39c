# H842: A node with a damaged table file may need 15% of its disk free to start (open)

**Found by** earlier reviews, as a part of [H17](H17-stalls-for-safety.md).

**Symptom.** The repair of a table file copies the store file by file. With less room than RocksDB's level 0 and a few more files, the start fails with `ENOSPC`.

**Cause.** A file of level 0 spans all groups, so `GenerationCopier` can delete none before it has copied every group.

**Why it is open.** Two designs were considered, and neither was built.

| Design | Problem |
|---|---|
| Discard groups until the rest fits, and fetch their snapshots | Unsafe. Three full nodes with damage in three different shards would each discard intact copies. A start has no peers to ask |
| Start without the repair, and only serve reads | The node could store no entry, so it would help no shard. Its copies would remain a source for the others' repairs, but a snapshot needs a leader |

Since [H840](H840-one-full-disk-stops-writes.md), such a node stops no shard that has two other replicas, whether it runs or not.

**Test.** `GenerationCopierTest#repairsATableFileOnAFullDisk`, an expected failure that needs the right to mount a tmpfs.
