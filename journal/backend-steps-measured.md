# Measurements of trims, scans, bounds, watches, range deletion and expiry

## Method

Three local nodes with two loops and 1 GiB of heap each, and 60 shards. The 32-core machine had a load of 60 to 140 from other work, so **times are only indications**; the counts and the checks of answers hold regardless. Each command ran once, with:

```sh
export CLUSTER_OPTIONS='--jvm-option=-Xmx1g --node-option=--loops=2'
```

[workloads.md](../docs/workloads.md#other-paths) defines the paths. With `IDLE_SECONDS`, a run has a retention of 60 s and no separate warm-up of the JIT compiler, so its first paths are slow.

## Disk use under trimmed saves

`IDLE_SECONDS=1 tools/benchmark/paths trimmed_save --duration 15m`

At 2,000 saves/s, the three nodes reached 2.4 GiB after 3 minutes. They then rose and fell between 2,215 and 3,331 MiB, with lows of 2,256 MiB at 382 s and 2,215 MiB at 772 s. The use levels off, but the run covers only two such cycles, and the second peak was 11% above the first.

## A page of 100 from a million items

`IDLE_SECONDS=0 tools/benchmark/paths page_first page_last page_first_reverse page_last_reverse`, with the four paths repeated three times. p50 in ms:

| Round | First | Last | First, reverse | Last, reverse |
|---|---:|---:|---:|---:|
| 1 (cold) | 2.53 | 1.15 | 2.66 | 1.94 |
| 2 | 0.73 | 0.69 | 1.84 | 1.70 |
| 3 | 0.62 | 0.53 | 1.14 | 1.17 |

The two ends cost the same. **Reverse took 1.8 to 2.5 times as long, and missed the target of 1.5.** It made a point lookup for each value, although the cursor had already loaded a small value to verify its checksum. It now keeps that value. That change is tested for its answers, but its gain is not measured: the first attempt had no effect, because a wrapper of the cursor did not pass the new method on, and the table shows that attempt.

## Bounded adds

`IDLE_SECONDS=0 tools/benchmark/paths unbounded_add bounded_add quota_race`, with the first two alternating three times.

| | Adds/s |
|---|---|
| Unbounded | 23,929; 22,110; 19,404 |
| Far from the bound | 27,134; 18,203; 20,808 |

The pairs give 113%, 82% and 107%, and the sums 101%. In each of about 60 measured races of 1,000 adds against a bound of 50, exactly 50 committed and 950 got `BOUND_EXCEEDED`. None was rerun.

## 100,000 watches

| Command | Missed | p50 | p99 |
|---|---|---|---|
| `IDLE_SECONDS=0 tools/benchmark/paths many_watches --duration 6s`, after the pages above | 0 | 2.9 ms | 28 ms |
| `KILL_AFTER_SECONDS=60 tools/benchmark/paths many_watches --warm-up 5s --duration 90s` | 0 | 2.9 ms | 777 ms, with the kill and the restart |

The time runs from the commit's reply. After each run, every watch saw one more write.

## Deleting 100,000 items

`IDLE_SECONDS=420 tools/benchmark/paths delete_large_range --warm-up 10s --duration 60s`

The commit took 32 ms at p50. **The p99, which is the slowest of a few dozen, was 148 ms, above the target of 100 ms.** Each deletion directly follows the 100,000 puts, while the previous range is being expanded. No read of 100 keys across a deleted range found one. Disk use fell from 1,740 MiB to 441 MiB within a minute of the end, and stayed at 419 MiB. The size of the empty cluster was not measured.

## Each interface

`INTERFACES=1 tools/benchmark/paths`. Medians of five in ms, for a size of 10 and of 100,000: items, entries, earlier adds, or for the put, bytes. The nodes were cold, and a command's time is mostly the start of its JVM.

| Path | HTTP | TypeScript | Command |
|---|---|---|---|
| Forward read | 44; 34 | 26; 25 | 2,703; 2,251 |
| Trim | 24; 23 | 13; 22 | 2,523; 3,000 |
| Reverse scan | 38; 43 | 28; 51 | 3,367; 3,548 |
| Bounded add | 36; 14 | 21; 10 | 3,625; 2,254 |
| Watch | 15; 201 | 11; 98 | 2,139; 2,248 |
| Range deletion | 13; 32 | 11; 39 | 2,126; 2,077 |
| Put with a TTL | 10; 16 | 10; 10 | 2,123; 2,046 |

Only the watch clearly grows with the size, since it passes every key of its range. Through the Java client and gRPC, p50 was 1.4 ms for `log_forward`, 4.4 ms for `delete_small_range` and 1.0 ms for `one_watch`. `expiring_save` made 10,816 saves/s, after 12,852 for `save`.

## On an idle machine

`tools/benchmark/paths page_first page_last page_first_reverse page_last_reverse unbounded_add bounded_add quota_race delete_large_range many_watches`, with default options,
three times at `d4a5146b` on an otherwise idle 32-core machine. That commit precedes the change to reverse scans. The host withheld about 1.5 cores in the third run.

| Path | Result |
|---|---|
| Page, first and last, p50 in ms | 2.05; 1.28; 2.18 and 1.06; 0.95; 1.56 |
| The same in reverse | 2.58; 1.93; 2.49 and 1.79; 1.48; 1.98 |
| Unbounded adds/s | 55,527; 58,543; 48,422 |
| Adds/s far from the bound | 57,219; 52,215; 57,260, which is 103%, 89% and 118% |
| Deleting 100,000 items, p99 in ms | 45; 25; 24 |
| 100,000 watches, p99 in ms | 2.8; 2.5; 4.1 |

Range deletions and watches meet their targets here. The pages do not show theirs: the slowest took 1.6 to 2.4 times as long as the fastest. The first path of each order
used 1.6 to 4.7 times the CPU of the second, so the JIT compiler was probably still at work. The pages need a longer warm-up, and a run with the reverse scan's change.

With both, at `018be97cb`, one run repeated the four pages four times, with 2 s of warm-up and 1 s of measurement each. **The pages meet their target** once they are warm. p50 in ms:

| Round | First | Last | First, reverse | Last, reverse |
|---|---:|---:|---:|---:|
| 1 (cold) | 1.64 | 1.10 | 1.00 | 0.85 |
| 2 | 0.78 | 0.75 | 0.78 | 0.89 |
| 3 | 0.77 | 0.74 | 0.82 | 0.78 |
| 4 | 0.74 | 0.73 | 0.87 | 0.84 |

The headline has not regressed since 0.7.0. In two alternating pairs of `headline --users 300000 --warm-up-seconds 35 --phase-seconds 15`, the commit p99 with all nodes up was 541 and 78 ms, against failed saves and 184 ms.
With one down it was 80 and 64 ms, against failed saves and 59 ms. The host withheld a core in the run with failures, and [limited the disk](slow-commits.md) in all.

## Not measured

The headline directly before and after these steps.
