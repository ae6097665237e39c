# How many event loops a node runs

**Problem.** More loops raise a node's ceiling, because each loop is one thread with its own log and
store. But each also ends its own turns, syncs its own log and sends its own frames, so at a given
load more loops mean smaller batches and more system calls per save.

**Measurements.** Three nodes and 60 shards on loopback, `workload run --profile uniform --rate
10000`, with `cluster start --node-option=--loops=N`. These are single runs on different commits, on
32 cores that other builds kept at a load average of 35 to 50. They show a direction, and nothing
about latency.

| Loops per node | Warm-up and window | Saves/s | Server CPU per save |
|---|---|---|---|
| 1 | 15 s, 15 s | 1,454, at 3.8 attempts per commit | 2,952 µs |
| 1 | 10 s, 10 s | 9,898 | 586 µs |
| 2 | 15 s, 15 s | 10,014 | 879 µs |
| 4 | 5 s, 40 s | 9,999 | 1,227 µs |

With four loops, no Java method had more than 4% of the profile's samples. In the first row
throughput collapsed, although every record verified; the cause was not found, and the second run
did not repeat it.

The first default was one loop for every two cores, to favour the ceiling. On nine 4-core machines
that ceiling turned out lower, because the loops' threads waited for a core as long as they ran
(`cedarleaf`, G1, one run each):

| Offered saves/s | One loop: p50, p99, CPU per save | Two loops |
|---|---|---|
| 10,000 | 20 ms, 37 ms, 1,076 µs | 36 ms, 137 ms, 1,449 µs |
| 21,000 | 36 ms, 96 ms, 601 µs | 45 ms, 130 ms, 713 µs |
| 27,000 | 54 ms, 293 ms, 499 µs | 12% failed |

**Decision.** One loop for every three cores, at most four, which leaves cores for the disk, client
and collector threads. `--loops` overrides it.
The count is fixed in the data directory, because group g lives in the files of loop g % count.

**Consequence for placement.** Assigning leaders round-robin by shard number would put all of a
node's leaders on one loop whenever the loop count divides the node count. Placement therefore gives
consecutive numbers to the shards with the same replicas and leader.

**Cost.** On loopback, where no tunnel takes a core, a 4-core node with one loop leaves over half of its cores idle. Three such
nodes did 32,623 `uniform` saves/s at 162 µs, against 45,101 at 215 µs with three loops each and more clients.
