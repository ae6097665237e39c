# A core for each event loop

## Problem

With one of three nodes down, a commit's p50 was 12 to 15 ms, although a sync took 1 ms and an average turn 0.3 ms. The guess was that work
arrives in convoys, and that replication waits behind the followers' applies within a turn. **That guess was wrong.** `/proc/PID/task/*/schedstat` showed
that the log threads waited for a core 1.8 times as long as they ran, the port threads 1.3 times, and the loops 14% of their time. A commit wakes about twenty
threads in turn, and each can wait for the time slice of a disk thread.

## Method

Single runs of `tools/benchmark/headline` differ by more than most changes do. So these variants took turns **within one run**, in random order,
for 4 s each, of which the first second was dropped. A script changed the threads' affinity and class from outside, and the nodes read their other switches from a file. Each table is one run
of 200 to 260 s on an idle machine, at 40,000 saves/s with 1 million notes and one node down. A variant has 12 to 15 seconds in it, so 2 ms of p50 and 10 ms of p99 are noise.
The prototypes and the script are the reverted commit "Prototype bounded turns, deferred applies and their benchmark".

## The order of work within a loop gains nothing

| Variant | p50, ms | p99 of the median second, and of the third quartile | CPU per save, µs | Wait for a core, % of running time: loops, logs, port |
|---|---:|---:|---:|---:|
| Unchanged | 12.2 | 28, 36 | 242 | 14, 183, 131 |
| A turn ends after 150 µs of input | 15.6 | 33, 45 | 238 | 9, 171, 127 |
| Followers apply after 2 ms, in short turns | 14.6 | 35, 56 | 253 | 20, 218, 170 |
| Followers' acknowledgments leave before anything is applied | 13.1 | 24, 46 | 243 | 13, 185, 134 |
| Those three together | 13.8 | 38, 46 | 238 | 8, 181, 134 |
| Replication rounds 1 ms apart | 12.2 | 27, 34 | 236 | 13, 170, 121 |
| Loops poll and never sleep | 9.7 | 23, 26 | 238 | 5, 174, 129 |
| A time slice of 100 µs for the log and port threads | 13.9 | 33, 60 | 240 | 17, 78, 57 |
| Background threads in the idle class | 10.2 | 19, 33 | 254 | 3, 31, 28 |
| A core for each loop, the rest on the other three, with those short slices | **7.4** | **14, 17** | 249 | 1, 141, 116 |

An earlier comparison of whole runs had found the idle class to be within the noise.

## Which threads go where

| Loops | Log and port | Background | p50, ms | p99, ms | CPU, µs | Wait, % |
|---|---|---|---:|---:|---:|---:|
| Any core | Any | Any | 11.4 | 27, 44 | 229 | 8, 142, 102 |
| Any | Three cores | The same three | 9.3 | 27, 34 | 247 | 2, 243, 157 |
| Three cores, shared | The others | The others | 11.3 | 24, 73 | 239 | 3, 187, 120 |
| One each | Any | Any | 13.4 | 34, 83 | 247 | 19, 173, 130 |
| One each | The others | The others | 8.3 | 21, 29 | 234 | 1, 166, 108 |
| One each | The others, short slices | The others | 8.2 | 19, 25 | 244 | 1, 119, 92 |
| One each | The others | The others, nice 10 | 8.3 | 19, 21 | 250 | 1, 131, 94 |
| One each | Any | Any, idle class | 8.8 | 21, 27 | 253 | 4, 35, 32 |
| One each | The others | The others, idle class | 7.7 | 14, 22 | 250 | 0, 29, 22 |
| **One each** | **The others** | **Any, idle class** | **7.6** | **16, 20** | 244 | 2, 29, 20 |

Pinning the loops alone is worse than nothing. Only the idle class shortens the log's and the port's wait; a nice value does not. The last
row was chosen over the one before it because background work can still use a loop's idle time. It costs about 6% more CPU per save, since batches shrink with the wait.

## When it is safe

Two nodes on one machine would pin their loops to the same cores, and a thread of the idle class gets almost nothing beside another busy process. An option would leave the default slow, and a trial with a backoff would be one more
feedback controller. The condition can be read directly instead: the cores' time that is neither idle nor this process's belongs to others. The node reserves cores only while that is below an eighth, and undoes it within half a second.

Linux lets any thread enter the idle class, but leaving it needs a privilege. A node that lacks it only sets affinities; the nearest measured row is the fifth.

## Tried and reverted: the store's threads in the normal class

A commit waits for point loads, and for room in the store's backlog, which the store's writes and RocksDB's flushes make. In the idle class, these threads get almost nothing while the cores are busy, which
can [pass for a slow disk](even-loops.md). In 80c120c36 they shared the cores of the log and the port in the normal class. Compactions and the compiler stayed in the idle class.
By the second table it may cost up to 1 ms at the median, and 5 ms at p99, when cores are not short.
[Three runs on a RAM disk](peak-measurements.md) could not separate its effect on commit latency from the noise; the log sync's p99 rose by about 2 ms. So it was reverted. It was not measured with 4 cores, where cores are short.

A [later trace](slow-commits.md#with-a-node-down-the-loops-decide) showed writes that waited for seconds. Only the writes and point loads now have the normal class, on their own threads, and no background thread runs on a loop's core.

## Beside a tunnel

On machines whose network is a tunnel, the condition above never held, and the gain needed `--dedicated-cores`. That gain [repeated on sixty machines](frame-waits.md#each-change-on-real-machines): 14% of the p50 at 160,000 saves/s, and about a tenth of the highest rate.

| Way to tell a tunnel from a second node | Assessment |
|---|---|
| The other processes' CPU time | The tunnel uses 1.3 cores beside the node's 0.9, so it looks like a larger node |
| Pin, and keep that if the loop waits less for its core | A pinned loop still waited for up to 30% of the time, and an unpinned one for up to 31%. Two loops of medium load on one core would pass |
| A lock for each core | Containers share neither files nor sockets |
| **The cluster map: no other member has this machine ID or host** | Chosen. Placement relies on the same ID |

The map does not show a node of another cluster, or containers with different host names. So the rule needs six members, which leaves out the usual trial on one machine, and the three-node benchmarks are unchanged.
A loop that waits for over 40% of the time releases its core for a minute, so two saturated loops never share one for long. Two loops of medium load from different clusters can; `taskset` separates them. That case was not run.
The threshold is too eager after a sudden load; see [P750](bugs/P750-sudden-load-ends-core-reservation.md).
