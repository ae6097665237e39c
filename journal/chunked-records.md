# Large records travel in chunks

**Problem.** An entry or a snapshot's row was one frame of up to 48 MiB, and all heartbeats waited behind it. At 100 to 500 Mbit/s, a legal commit caused
an election storm ([H3](bugs/H3-large-frames-block-heartbeats.md)). An earlier fix counted arriving bytes as contact, which kept a leader with a degraded link in office.

**Decision.** A record above 256 KiB is queued for its link and sent in acknowledged chunks ([the rules](../docs/frames.md#large-records)). It is part of the
deterministic loop, not of the sockets, so relays forward chunks like any record, and the simulation runs the same code.

The earlier analysis had rejected chunks for three reasons:

| Objection | Answer |
|---|---|
| A heartbeat names the last entry sent, so the follower would reject one that overtakes it | While a large request waits, heartbeats name the last acknowledged entry, and no further entry is sent |
| It would still wait in the socket's buffer | The window counts chunks until the receiving loop has them, so it covers buffers, proxies and relays |
| A degraded link must not look healthy | A node sends 5 MB/s whatever the window. Below that rate queues grow as before, and the leader is replaced. `DegradedLeaderTest` is unchanged |

The minimum rate also replaces a retransmission timer: after a lost window, the next chunk's acknowledgment reopens it.

| Rejected, by reasoning | Why |
|---|---|
| A second connection for large records | It shares the queue of the slow interface, and doubles the connections and their failure states |
| A fixed window | 128 KiB suits 100 Mbit/s, and would limit a link with 80 ms of delay to 1.6 MB/s |
| Interleaving the large records of one link | The receiver would hold a partial record for each group, not for each sending loop |
| Chunking smaller records | Batches of saves would get two more copies |

**Wrong guess.** The first window allowed 40 ms of queueing, with chunks of up to 512 KiB. In `LimitedBandwidthTest` it caused no election, but the queue reached 170 ms, because
the shortest round trip included a whole chunk. The leadership then moved to another node, which sent the entry again: 25.3 MB in place of 16.8 MB. The target is now 10 ms,
below the 25 ms at which a node counts as slow, and a chunk is a sixteenth of the window. So short a target would mistake a busy loop for a queue, so both loops' timer lag is subtracted.

A second one: the receiver first required its chunks in order, as one connection delivers them. A simulated node with four loops, which gives each frame to a random loop,
then never completed a commit of 1.5 MiB. A change of route reorders real chunks too, so they may now arrive in any order.

**Results.** One run each on real processes behind rate-limiting proxies, on a machine with twice as many runnable threads as cores:

| Case | Result |
|---|---|
| A commit of 32 MiB at 100 Mbit/s per link | Committed; all small commits beside it succeeded |
| A commit of 31 MiB at 400 Mbit/s per node | Committed in 17 s; 0 of 91 small writes failed. 19 leaderships began |
| A rebuild of 768 MiB in values of 8 MiB at 300 Mbit/s | 29 s, and 793 MiB sent |
| A rebuild of 384 MiB at 400 Mbit/s from the only current node | 13 s |

Two later runs of the second case committed in 5.5 and 10.5 s, with 6 and 20 new leaderships. Of the 20, 14 were handovers by the balancer, which took nodes for slow. The other 6 were not traced, and may be elections.

**Open.** When 30 nodes each forwarded commits of 31 MiB to one shard, 6 and 10 of 90 committed, against 20 in one run of 0.7.0; the rest timed out, and no node exited. The cause was not traced.
A receiver without room does not tell the sender, which still sends the whole record.

On loopback, six clients put values of 1 MiB at 57, 36, 28 and 58 MiB/s, against 54, 62, 50 and 36 with 0.7.0, in alternating runs. That machine was too busy to show a smaller difference than a half.

**Deleted.** Frames are now at most 2 MiB, so connections need no `PartialFrameLimit` and skip nothing.

**Cost.** A large record is copied once more at each end. After an idle second, one of 8 MiB needs four more round trips.
