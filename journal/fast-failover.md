# Failover without an election timeout

**Problem.** At 4b2d922 a killed node stopped its shards for 1.17 s (one headline run at an offered 30,000 saves/s). At the peak,
each 100 ms leaves 12,000 requests waiting, and two nodes must serve them on top of the load.

| Option | Assessment |
|---|---|
| A shorter election timeout | Not built. Pauses of a busy host would then depose healthy leaders |
| A closed connection means that the peer is down | Not built. Connections also close when idle, and when two ends have both connected |
| **A refused connection means that the peer is down** | Chosen. The machine has answered that nothing listens |

The report only ends a follower's wait. The pre-vote still needs a majority that has lost its leader, so one wrong report changes
nothing. The simulation sends true and false reports.

Survivors take turns by the group's position within its loop. By the group's number, two or four loops would each have given all
their groups to the same survivor.

**Result.** In the simulation a commit completes within 150 ms of the kill. With real processes at 40,000 saves/s, the longest
shard gap of seven runs was 0.36, 0.44, 0.52, 1.23, 1.30, 1.34 and 2.65 s. The three near 1.3 s are exactly the runs with ZGC, and
the host withheld CPU in the last. A likely cause is that Linux frees a killed process's memory before it closes its sockets, and ZGC's
6 GiB had no huge pages; that was not isolated. No run had this change off under the same load, so its gain alone is not measured.
It does nothing for a power loss or a partition.
