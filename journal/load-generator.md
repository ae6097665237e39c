# The load generator on many machines

## Checking 15 million saves

The history checker took a 6 GiB heap for 3 million saves, so 15 million would need about 30 GiB, and 7 GB of files on one
machine. Instead the save load keeps its own verification, which covers every save and read, and a recorded random workload
runs beside it on all shards. That verification lacked only real-time order between generators. Each generator now keeps the
lowest timestamp sent and the highest received per 50 ms, which is enough to check that order beyond the clock tolerance.

## Gaps from small files

The smallest of the generators' longest gaps is only a bound, and names no fault. A bitmap of commits per shard at 10 ms would
be about 94 MB for 20 generators, 1,000 shards and 6 minutes. Generators write only their gaps above a threshold, and the
report intersects them. With histograms exact to 1%, a timeline measured 1.4 KB a second with 12 shards.

## Stranding intents without proxies

Wide transactions held at one coordinator were considered and not built. Admission charges a fifth of a request per step, so
50,000 validated intents would fill the limit of about 80 gateways and stop the load under test. `workload strand` kills a
client with staged intents instead.

## The client's CPU time

`cedarleaf` at 20,000 saves/s against a stub server with one port per node and a 5 ms reply delay, with the JVM told that it
has 8 cores. These are single runs on a machine with other work. A delayed client makes larger batches, so its CPU time
*falls* with contention, and the rows compare poorly. Packets dominate: the generator's own thread was 13% of a profile.

| Nodes | Change | Write calls per batch | CPU per save, µs | Wait for the client's thread, p99 ms |
|---:|---|---:|---:|---:|
| 60 | None | 1.9 and 2.6 | 127 and 122 | 31 and 34 |
| 60 | A fixed flow control window, and one renewal per 64 batches | 1.3 | 139 | 26 |
| 60 | And a batch delay of 2 ms | 1.3 | 133 | 24 |
| 200 | The same, with gRPC's 16 network threads | 1.3 | 186 | 21 |
| 200 | 3 network threads | 1.1 | 186 | 5 |
| 200 | 2 network threads | 0.6 | 111 | 51 |

No gain in CPU time per save was shown. The window removes pings, which the servers also pay for. Three threads were chosen
for the shorter wait, probably from fewer wake-ups; two could not keep up. The batch delay had no visible effect here, because
the client's thread was late by more than that anyway.

With 1,000 nodes at 10,000 saves/s, a save cost 260 µs and the client's thread waited 3 to 5 ms at p99. The live heap was 260 MB,
and 365 MB in an outage. Two defects showed: the first 20 s were spent on a backlog while connections opened, and losing all
1,000 connections stalled the client for 7 s, one pass over all calls for each. The generator now connects first, and one pass
serves all broken connections.

## A headline that can attribute a miss

A missed p99 had been blamed on the shared disk, until a RAM disk missed it too. The headline now has that set-up, and prints each loop's
time on a core and waiting for one. Those come from the kernel's `schedstat`, not from a new metric, so the same tool measures earlier releases.
It also prints the evacuations before a phase, because one during the failover leaves a loop idle long after. Its four sending threads
had voided none of six phases where two voided most; [the cause](client-backlog.md) was found afterward.
