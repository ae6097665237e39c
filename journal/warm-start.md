# Warm starts

## Problem

A new JVM fails saves at a rate that it later carries with ease. A node compiles for about 40 s of CPU before its compiler goes quiet, and a restarted node took leadership after one.

## Options

| Option | Verdict |
|---|---|
| Synthetic requests on three private nodes inside the process | Chosen. They use the classes of a real node, so type profiles stay as they are |
| The same with the in-memory store and log of the simulation | Not built: it would add a second class at the store's call sites, and skip RocksDB's |
| The same with sockets and a real client | Not built: a secured node would open plaintext ports, and compile the client's own copy of Netty. So **the client port, TLS and the peer sockets are not warmed up** |
| Warm-up threads at idle priority | Not built: shared threads that they start inherit the priority, and each safepoint waits for them |
| JDK 25's AOT cache, with classes and method profiles | Measured below, and as good without a delay. Not shipped yet: it must be trained under load, for each build and JDK |

The private nodes fail over every 1.5 s from the start, because the compiler omits branches that have never run.

## Results

Three nodes on two cores each, 5,000 `cedarleaf` saves/s, and **one run** of each option, all verified. Other work kept the 32 cores at the load average shown.
So the failures are an indication, and the latencies hardly that. The cache was trained on one node under 38 s of real load; it has 96 MiB, and took 11 s to assemble.

| | Neither | Warm-up | AOT cache | Both |
|---|---:|---:|---:|---:|
| Load average at the end | 35 | 77 | 42 | 64 |
| New cluster ready after, s | 10 | 24 | 3.2 | 19 |
| First 25 s of load: failed saves | 5,128 | 0 | 0 | 0 |
| Median and worst p99 of those seconds, ms | 1,417, failed | 63, 831 | 67, 1,073 | 41, 536 |
| One node restarts under load: failed saves | 9,882 | 0 | 0 | 0 |
| Median and worst p99 of those seconds, ms | 238, failed | 68, 503 | 16, 452 | 1,466, 4,554 |
| All nodes restart under load: full rate after, s | 17 | over 40 | 14 | over 40 |
| CPU per save from second 25 to 35, loops and port, µs | 530 | 426 | 395 | 442 |

The last row shows no polluted profiles, but no node had finished compiling then.

**A restart of all nodes under load is not solved.** The warm-up ends or never starts there, as the logs of both slow runs confirm, so their difference is probably the machine's.
Those nodes took 11 to 16 s from the start of their loops to being ready, and 5 to 6 s in the run with the cache alone.

An earlier trial of the cache ([other-paths.md](other-paths.md)) measured throughput, saw no gain, and missed this one. The next step is to train it in `bin/package`.

## Wrong guesses

| Guess | What happened |
|---|---|
| The warm-up can start with the process | After a restart of all nodes it ran beside the recovery for its whole 15 s, and committed only 3,576 synthetic saves. It now waits for the recovery, and ends if the node leads under load |
| Counting answered requests detects that load | The warm-up did not end, since a recovering cluster answers nothing but refusals. The warm-up looks at the requests in progress |
| A node that leads nothing gets no client traffic | By reading: the Java client kept a dead node first in each route whose successor had sent no hint, and would return to it at once. It now stays with the successor. That alone did not end the failures during a catch-up. They were gone in the runs above, which also have credits and routing around slow nodes |
| 15 s compile everything | On two cores they cover about half: 20 s of compiler time before the load, and 17 s in its first 25 s |

## Under load, the warm-up is skipped

On two reserved cores at 8,600 saves/s, a killed node was ready 33 s after its start, of which the warm-up took the last 15 s. It committed only 13,000 synthetic saves beside its work as a follower,
and the leaders that then returned still raised the p99 to 0.6 and 2.9 s. So a node that logs real writes now skips the warm-up, and gets its leaders in [slow start](drill.md#cause-6-leaders-returned-to-a-cold-process),
which warms the client port too. After a drain and a restart at 8,000 to 11,000 saves/s, four runs were ready after 8.9, 9.1, 9.2 and 9.4 s, and one with a disturbed harness after 13 s. About half of that is the start of the JVM and the log's recovery.

The first threshold, 64 KiB/s of log, was sometimes reached by the founding of an idle cluster. Those two clusters had almost no warm-up, and failed 35,488 and 54,604 saves when 11,000 a second began at once. It is now 1 MiB/s.

## The ahead-of-time cache, again

It was recorded on one node under 60 s of real load, with `jcmd AOT.end_recording`; it has 107 MiB and took 14 s to write and assemble. RAM disk, two cores for each node, one run each.

| | Warm-up | Warm-up and cache |
|---|---:|---:|
| From the start of the process until its loops run, s | 3.2 to 4.5 | 2.0 to 2.4 |
| A new cluster is ready after, s | 20.0 to 21.8 | 18.4 to 18.5 |
| Failed saves when 10,000 saves/s then start at once | 0 | 3,515 |

The cache halves the start. These runs show no gain after it, but they vary more than any gain could. JDK 25 stores no compiled code, so the compiler still takes about 0.7 of a core for a minute.
It is not shipped: it is valid for one JDK build and one class path, so each machine would have to train it under load after each upgrade. It remains the next step for a power cut of all nodes,
where the first commit came 11 s after the start, and 90% of the rate after 19 s.
