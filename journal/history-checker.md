# The history checker and the fault harness

## Problem

Strict serializability has to be checked from the client's side alone, on millions of transactions. Counters and blind writes matter most, and they are the hardest case for a checker: a counter's value does not say which adds it contains or in what order.

## Options

Only the third was built; the first two were rejected by reasoning, and have no numbers.

| Option | Why not, or why |
|---|---|
| Search for a legal serial order | Exponential in the concurrency, and the load has thousands of requests in flight |
| Infer a dependency graph and look for cycles | Needs a recoverable version order for each key. Logs have one; counters, blind puts and deletes do not |
| Verify the order that the system claims | One sort and a binary search per read. Covers every operation, and each violation involves two or three calls |

The third is stricter than serializability: it also rejects a serializable history whose timestamps are wrong. That is intended, since clients use timestamps as versions and snapshots. It trusts nothing: a wrong claim fails the replay.

Decisions within it:

- **Aborts have no timestamp.** A conflict is checked against every state that the key could have had between the request and its reply. The window starts at the last write of that key that was *acknowledged* before the request. The highest timestamp seen by then would be too late a start: a tick is fetched in parallel with validation, so a write with a lower timestamp can still be on its way.
- **Unknown outcomes are not guessed.** Inferring them from counter totals is a subset-sum problem. The final phase asks for them instead; any that remain disable checks on their keys, and the run is not verified.
- **Every event gets its own time.** In a simulation a request is sent at the instant of the previous response. With equal times, exactly those pairs would count as concurrent.
- **The file is memory-mapped.** With a buffered stream a killed client loses its last requests, and their writes look like dirty reads. A write per request would cost a system call each.

## Measurements

Single runs on a 32-core machine that other builds and clusters kept at a load average of 35 to 90. The times are upper bounds at best.

| What | Result |
|---|---|
| Recording 3 million saves with 2 KiB notes and 6 million reads, one thread, building the messages included | 18.8 s, 480,000 calls/s, 160 bytes a call |
| Checking that file | 96 s; 3.7 GB of heap in use after a collection |
| `faults --faults stale-majority` with `raft-recovering-state.patch` applied | 3,539 violations of nine kinds in 14,223 calls |

## What the harness found

**A node ran out of memory after a stall.** `faults --seed 2 --rate 3000 --faults wipe,rollback,kill,cut-link,drop-outbound,pause` ended twice with a 4 GiB heap exhausted. A class histogram showed 107,000 waiting reads and 3.1 GB of object arrays. Each read of the viral counter listed every intent that blocked it, and a stall leaves thousands of both. The work was quadratic too, so the loop fell further behind, and resends added more reads. The reads of one key now wait in one `ReadQueue`, ordered by snapshot, which makes one pass over the intents per turn. The same command then passed with no failed request in 984,000 calls, and commit gaps of 0.8 to 1.0 s for kills, pauses and wipes.

**Overflow was not defined for several adds to one key.** The model applied each add to the counter in turn. The server sums a transaction's adds first, and so accepted `add(+5), add(-6)` at the maximum. Checking each intermediate value would make such a transaction exclusive on the counter, for no gain in exactness. The data model now states the server's rule, and the checker holds both commits and aborts to it.

**The random workload hid a counterexample.** With the mutation above it failed first, on a snapshot that the cluster no longer knew, and the checker never ran. The harness now completes and checks the history in any case.

## Open

- During `cut-link`, about half of the saves waited until the link returned, because nodes do not relay for each other.
- Leaders do not recognize a resent read, so a stalled shard holds several copies of each.
- With the adaptive admission limit, `faults --seed 5 --rate 4000 --faults kill,pause` passed every check, but clients got `OVERLOADED` during each of its five faults. The machine was saturated, so this needs a run on an idle one.
