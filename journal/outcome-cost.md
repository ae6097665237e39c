# The throughput cost of keeping outcomes

## Problem

Every replica stores a final record per transaction, and the home leader looks each new ID up. That
should cost under 5% of throughput.

## Method

`tools/tradeoffs/no-outcomes.patch` removes the writes and the lookups. It keeps each group's last 512 records
in memory, for participants that ask about a transaction that has just ended. The commit point still goes through the log.

    git apply tools/tradeoffs/no-outcomes.patch   # for the runs without
    SERVER_CPUS=0-11 GENERATOR_CPUS=12-31 tools/benchmark/run \
      "--profile uniform --concurrency 1024 --warm-up 25s --duration 45s --users 100000"

## Result

Three nodes on an idle 32-vCPU AMD EPYC virtual machine, alternately, in run order. Every run verified.

| | With outcomes | Without | Medians |
|---|---|---|---|
| Saves/s | 39,718; 50,019; 45,843 | 48,265; 50,227; 44,619 | 5.0% fewer with |
| µs of CPU per save | 237; 180; 190 | 185; 175; 195 | 3.0% more with |

**These runs do not settle the target.** The pairs differ by 17.7%, 0.4% and -2.7%, and runs of one build by up to 26%.

A second attempt ran the storage benchmark with and without the writes, concurrently on two cores each. It is void: the
cores of the run without were 15 to 39% slower even for identical code. Nothing was changed to reduce the cost.
