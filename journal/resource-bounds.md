# What bounds each sum on one node

Three lists of memory exhaustions each found a limit that held for one group, peer or connection, but not for their sum.
This table comes from the code's limits and from [the manual](../docs/flow-control.md), not from heap dumps. The *budget* is a third of the heap.

| Holder | Resource | Bound of the sum |
|---|---|---|
| Requests, loaded and gathered results, inspections, staged values of validations, responses, paused streams | Heap, direct | The budget. One holder counts for at most a fifth of it |
| Open transactions and staged intents | Heap | A third of the budget, and what was in progress when it filled |
| Open calls and their queued writes | Heap, direct | Half of the budget's size, and 16 MiB without a token |
| Decompression, parsing and JSON | Heap | One message for each network thread, and one for the converter |
| Calls above 16 KiB from other nodes | Heap | 128 MiB per loop |
| Validated intents of leaders, above 16 KiB | Heap | 128 MiB per loop, half of it only while a home is stalled |
| Head loads of requests with many keys | Heap | An estimated 48 MiB per loop, and one request |
| Frames being sent | Direct | A third of the direct memory, and 2 MiB per connection |
| Frames being received | Direct | 128 MiB per loop, and 2 MiB per connection |
| Frames between loops | Direct | 128 MiB per loop, and one frame |
| Log entries that are read, cached or not yet durable | Heap | [16 to 64 MiB per loop for each stage](../docs/flow-control.md#log-entries) |
| Intents of replicas that are catching up | Heap | 32 MiB per loop, and those of one replica |
| Snapshot chunks | Heap | 4 sent and 8 received transfers per loop, each with 4 MiB and one chunk |
| Writes that wait for the store | Heap | 32 MiB per loop, and one entry |
| Free pooled buffers and scratch space | Heap | [48 MiB per loop and 0.5 MiB per replica](../docs/sizing.md#memory) |
| Write buffers, memtables, record indexes, block and value caches | Heap, native | Set by `store-memory-mib` |
| Client connections | Descriptors | Half of the limit, and one per 32 KiB of the budget |
| Peer connections | Descriptors | Two per peer and loop; before the handshake, an eighth of the limit |

The rows were separate limits, and together exceeded a heap of 1 GiB. Those for calls, intents, head loads, frames between nodes and log entries are now [shares of one budget](memory-pools.md).

These sums have no limit of their own:

| Holder | Grows with |
|---|---|
| Validated intents up to 4 KiB, and the keys of those that a new leader inherits | The credits of all entry loops, and the earlier leaders |
| Calls up to 16 KiB from other nodes | The credits of all entry loops |
| Queued loads of small requests that have timed out | The time for which such requests arrive faster than the disk reads |
| Unapplied entries of leaders | The groups that the node leads, at 16 MiB and one entry each |
| Backup pages while they are read | Concurrent backup requests |
| Indexes of the table files in level 0 | The length of the keys |
| Descriptors of blob files | The stored data |
