# The Java client's cost of a backlog

## The problem

The headline voids a phase if the generator's own lag has a p99 above 10 ms. With two sending threads that voided most phases, and
with three, eight of ten. The lag was the wait for the client's thread, not the driver's, although that thread was only 45% busy.
Void phases coincided with backlogs at the servers. An application has the same thread, so its requests waited too.

## Wrong guesses

The suspects were bursts of responses after a stall, and the generator's 25 KB of allocation per save. CPU and allocation profiles
at a steady 8,000 saves/s showed nothing to remove:

| Per save and its two reads | CPU, µs | Allocated, KB | Largest parts |
|---|---:|---:|---|
| Driver | 20 | 13 | Serializing and validating requests. A third of the CPU is parking |
| Client's thread | 37 | 8 | Responses with their verification 33%, sending 31%, parking 28% |
| Network threads | 41 | 8 | System calls 54%, of which half is the wait for events |

The four largest allocation sites, 38% together, each hold one copy of a note, and two of them are the generator's own. No other site has over 4%.
A steady profile cannot show a cost that exists only during a backlog.

## The measurement

Wall time was useless on a saturated machine. A temporary scheduler recorded each task's thread CPU time by kind, and for each lag probe
the CPU time of the tasks that ran while it waited. One client sent 10,000 `cedarleaf` saves/s, and all three nodes were stopped for
0.3 s every 2.3 s, which leaves 9,000 calls outstanding.

In the probes that waited for over 1 ms, **the tick had 79% of the CPU time**, responses 16% and sending 5%. Every 25 ms it made two passes over all calls,
for the connections' health and for timeouts. That took about 5 ms, or 0.55 µs per call, probably in cache misses. By extrapolation, 45,000 calls leave
no time for anything else, which at 20,000 saves/s is a backlog of 0.75 s. Responses are harmless: the servers cannot produce them much
faster than usual, and the thread handles them at 12 µs per save.

The first 4 s of a process are the other cause. Before compilation, the lag's p99 was 14 to 46 ms of CPU time. A warm-up covers that.

## The design

Health is checked once per connection, from a count of its calls in flight. Each call has a due time, the earliest at which a
timeout or a newer leader can concern it. The due times are in one `long[]`, and the tick visits only the calls that are due: a new
call once, and then about every 0.5 s. While a connection with calls is suspected, the tick still visits all calls, since all of that connection's may move.

One behavior changed. An overdue call that found no credit for a speculative resend tries again after 0.5 s, not in the next tick.

| Not built | Why |
|---|---|
| A tree or heap of due times | An allocation or a logarithmic update for every call, to save a scan of 8 bytes per call |
| One earliest due time for the client | Under overload some call is always in a backoff, so each tick would be a full pass |
| A fixed number of calls per tick | Timeouts and failover would become slower with the backlog |

## Results

The same stalls, one run each. Figures are for the three intervals of 4 s in which the stalls fell:

| | Before | After |
|---|---|---|
| Lag p99 in CPU time, ms | 6.1; 5.4; 3.1 | 1.3; 0.5; 0.8 |
| CPU time of the ticks, ms | 94; 94; 111 | 30; 30; 22 |
| The same in an interval without a stall | 6 | 16 |
| CPU of the client's thread per save, µs | 37 | 38 |

Single ticks still took 6 to 8 ms in two of the seven stalls, for a cause that was not examined.

With a fake transport in virtual time, whose nodes answer only probes, three alternating runs gave these means of a tick's CPU time, in µs:

| Outstanding calls | Before | After |
|---:|---|---|
| 2,000 | 68; 66; 49 | 29; 25; 17 |
| 20,000 | 741; 596; 537 | 128; 117; 118 |
| 60,000 | 6,655; 7,067; 5,540 | 325; 345; 273 |

The TypeScript client has a timer for each request, and was not changed.
