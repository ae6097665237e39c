# Measurements at the peak rate

## Question

80c120c36 moved the store's threads [out of the idle scheduling class](core-reservation.md), so that their wait for a core is not mistaken for a slow disk.
What does that do to commit latency at 40,000 saves/s?

**Three runs of each commit show neither a gain nor a loss in commit latency beyond the noise. The log sync's p99 rose by about 2 ms.**

## Method

2ae0e78dc ("before") and its child 80c120c36 ("after") ran alternately, starting with 2ae0e78dc, three times each, on an idle 32-core machine (AMD EPYC).
It was a virtual machine whose host had other tenants. Three nodes had six cores each. Each checkout ran:

```sh
tools/benchmark/headline --ram-disk --users 200000 --warm-up-seconds 30 --phase-seconds 12
```

[The performance page](../docs/performance.md#headline) describes the tool. No run was discarded. Cells list the runs in order.
A phase is void, and marked \*, if the generator's own lag exceeded 10 ms at p99.

## Results

| Phase | Before, all up | After, all up | Before, one down | After, one down |
|---|---:|---:|---:|---:|
| Saves/s | 39,318; 40,014; 40,020 | 40,014; 40,012; 40,010 | 42,443\*; 40,003; 39,999 | 39,995; 39,995; 40,002 |
| **Commit p50, ms** | 12.3; 4.01; 6.01 | 6.94; 4.58; 6.3 | 20.2\*; 4.77; 7.68 | 8.19; 6.21; 8.7 |
| **Commit p99, ms** | 373; 13.3; 54.3 | 58.4; 33.8; 30.2 | 3,244\*; 16.6; 20.7 | 36.6; 14; 39.2 |
| p99 of the median second, ms | 44.9; 8.14; 12 | 17.5; 8.96; 12.2 | 49.4\*; 10.5; 14.3 | 22.7; 13.1; 22 |
| Save p99, ms | 375; 14.4; 55.6 | 62; 35.3; 32.6 | 3,310\*; 19.1; 26.4 | 42.2; 18.2; 45.8 |
| Read p99, ms | 334; 9.54; 22.3 | 56.6; 28.8; 17.9 | 3,523\*; 13.9; 16.8 | 30.2; 11.6; 33.3 |
| Log sync p99, ms | 5.68; 0.529; 0.787 | 3; 2.56; 2.75 | 1.88\*; 0.611; 0.56 | 2.46; 2.31; 2.68 |
| CPU per save, µs | 400; 353; 348 | 343; 347; 337 | 196\*; 225; 220 | 215; 216; 215 |
| Event loop CPU per save, µs | 210; 217; 216 | 216; 213; 214 | 128\*; 141; 143 | 140; 138; 141 |
| Leaders evacuated | 7; 0; 0 | 0; 0; 0 | 0\*; 0; 0 | 0; 0; 0 |
| Cores that the host withheld from the nodes | 0.108; 0.003; 0.040 | 0.022; 0.002; 0.049 | 0.008\*; 0.003; 0.004 | 0.001; 0.001; 0.008 |

| Whole run, of 120 to 142 s | Before | After |
|---|---:|---:|
| Time that all virtual CPUs waited for the host, s | 53.7; 0.83; 5.71 | 10.4; 0.9; 10.9 |
| CPU time, including the generator, s | 1,885; 1,735; 1,703 | 1,707; 1,653; 1,664 |
| Failed saves | 21,110; 0; 0 | 0; 0; 0 |
| Failed saves, counted from the kill | 4,614; 0; 0 | 0; 0; 0 |
| Shard gap after the kill, ms | 443; 313; 324 | 288; 301; 334 |
| p99 of the worst second after the kill, ms | infinite; 383; 537 | 709; 467; 631 |
| Seconds over the latency limit after the kill | 16; 2; 3 | 12; 1; 6 |

All six runs passed verification. In the first run of 2ae0e78dc, 42 leaders had been evacuated before the second phase, and the first failure was `OVERLOADED`.
The tool counted none of that run's failed saves within a measured phase.

## What the runs show

- **Noise dominates commit latency.** For both commits, the run in which the host withheld the least CPU had the lowest p50 in both phases.
  With all nodes up, the medians of the runs were 6.0 ms before and 6.3 ms after at p50, and 54 and 34 ms at p99. The ranges overlap.
- **A small cost is possible.** In the second pair, where the host withheld almost nothing, p50 rose by 0.6 ms with all up and by 1.4 ms with one down.
  Its p99 rose from 13 to 34 ms with all up, and fell from 17 to 14 ms with one down. With one down, two of three runs after the change had a higher p99
  than both valid runs before it, but the host also withheld more CPU over those whole runs.
- **The log sync's p99 rose** from 0.5–0.8 ms in the two runs without overload to 2.3–3.0 ms in all six phases after the change.
  The log threads now share their cores with the store's threads at equal priority. That is the likely cause; it was not traced.
- CPU per save fell by 2 to 4% in the second and third pairs.
- With one down, two runs before the change and one after it met the goal of 25 ms at p99. With all up, one run before it did, and none after it.

## What they do not show

- **That the change prevents overload.** The only run with failed saves lost five times as much CPU to the host as any run after the change.
- **The latency on a real disk, or at full length.** These runs used a RAM disk, a tenth of the default notes, and phases of 12 s instead of 60 s.
- **The latency of later commits.** Both commits predate the pacing of entries.
- **A difference from release 0.7.0.** That comparison was planned, but not run.

## Earlier comparisons

- [Pacing of entries](group-cost.md#real-nodes): 5744f176 against 7404d4bb, on a RAM disk.
- [Even loops](even-loops.md#results): f43e4eb1c against 2ae0e78dc, on a real disk.
