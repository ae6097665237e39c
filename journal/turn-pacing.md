# Pacing turns, and the fixed cost of a loop

## Problem

At 5,000 saves/s, three nodes kept 7.5 cores busy; the goal is 3, and at most 15% more CPU with four loops than with one. Every
frame and storage completion woke a loop. Separately, the p50 of a lone client's read had risen from 0.7 to 1.0 ms.

## The slow read

The round pacer was a token bucket of one round per millisecond. A client that reads one key in a closed loop needs a round per
read, so it used up the burst and got 971 to 992 reads/s. In the simulation, with 50 µs round trips, such a read took 997 µs, and
386 µs with the pacer off. `UnloadedLatencyTest` had missed it by pausing between requests. A first reproduction failed too: reads
that rotate over six shards stayed at 422 µs. Real processes on a shared machine took 1.3 to 1.6 ms either way, and showed nothing.

No rate separates one fast client from many slow ones, but the number of requests in progress on the node does. `LoadGauge` scales all
intervals by it. At sixty simulated nodes and 40,000 saves/s, frames per save were 12.3 before and 11.5 after, other changes included.

## Options at 5,000 saves/s

Three nodes on 3 cores each, on a machine whose other cores were saturated, before log syncs were paced. The four-loop rows are
5 s phases of one run, switched while it ran, and the one-loop row is another run. Every phase with these settings is listed. Counts are
reliable; CPU varies by 20% between equal phases, and latency by more.

| Loops | Turn and round interval, ms | Turns per save | Frames per save | Loop CPU per save, µs | Busy cores | Commit p50, ms |
|---|---|---|---|---|---|---|
| 4 | 0, 1 | 6.7, 6.1 | 6.3, 6.0 | 664, 728 | 5.7, 5.8 | 12, 13 |
| 4 | 0.5, 1 | 3.4, 4.0, 3.8 | 4.7, 4.8, 5.3 | 590, 597, 732 | 5.7, 4.6, 5.9 | 15, 20, 12 |
| 4 | 1, 1 | 2.2, 2.0, 1.8 | 4.1, 3.5, 3.1 | 605, 589, 653 | 5.4, 4.9, 6.2 | 12, 17, 20 |
| 4 | 1, 3 | 2.2, 2.1 | 3.3, 3.2 | 665, 568 | 5.8, 4.6 | 16, 16 |
| 4 | 2, 2 | 1.1, 1.1 | 2.2, 2.1 | 566, 519 | 4.8, 5.0 | 21, 25 |
| 4, one connection per pair of nodes | 1, 1 | 2.3, 1.8 | 4.2, 3.0 | 493, 504 | 4.6, 4.9 | 14, 27 |
| 4 on one thread | 1, 1 | 1.6, 1.3 | 3.0, 2.4 | 474, 395 | 5.1, 3.6 | 18, 26 |
| 4 on one thread, one connection | 1, 1 | 1.5, 1.2 | 2.7, 2.2 | 445, 384 | 4.4, 3.5 | 28, 34 |
| 1 | 0, 1 | 2.0 | 2.6 | 434 | 4.5 | 8 |
| 1 | 1, 1 | 0.5, 0.5 | 1.0, 0.9 | 362, 402 | 3.3, 3.8 | 12, 21 |

**The guess that wake-ups were most of the cost was wrong.** A sixth of the turns saved only a fifth of the loops' CPU. Each of
twelve loops sees 0.4 saves per millisecond, so no interval that the latency limit allows makes a batch: a save still took 2.2 to
3 entries. With 1 ms turns, the loops' sockets and sleeps were 10% of all CPU, Raft 6%, scheduling 5%, frames 4%, and the disk threads 29%.

**Both goals were missed on this machine:** four loops used about 55% more CPU than one.

## At 10,000 saves/s with two loops

Four alternating phases of 4 s each, in one run on the same busy machine. The loops waited for cores, so their turns were long anyway.

| Setting | Loop CPU per save, µs | Mean | Turns per save |
|---|---|---:|---|
| No turn interval | 257, 277, 293, 250 | 269 | 0.8 to 1.3 |
| 0.5 ms | 213, 258, 306, 272 | 262 | 0.6 to 0.8 |
| 1 ms | 249, 252, 276, 270 | 262 | 0.4 to 0.5 |
| 0.5 ms, one connection per pair of nodes | 264, 296, 283, 300 | 286 | 0.5 to 0.8 |

The gain of pacing is within the noise here. Neither it nor its cost in latency has been measured on an idle machine.

## Decision

- **Turns 0.5 ms and rounds 1 ms apart at full load.** That removes a quarter to two fifths of the turns. Turns of 1 ms saved no
  further CPU, and a commit waits for a turn at each of its hops.
- **A connection per loop stays.** The shared one is commit `2baa0d4`, reverted. It saved 19% of the loops' CPU in the first
  table, and cost 9% in the second. Its owner flushes once per turn, so most
  messages wait for two more turns, and one thread carries all bytes and all TLS for a peer.
- **Each loop keeps its thread.** The prototype lent a node's event loops to one thread, as it might do at low load. It saved
  30% of the loops' CPU, but that thread was already 65 to 80% busy at 5,000 saves/s.
- What lowers the fixed cost is [fewer loops](loop-count.md).

## Removed

On an idle machine these intervals saved about a tenth of the CPU and no latency, and were deleted: [save-latency.md](save-latency.md#fixed-delays-and-loops).
