# The baseline

**Commit `9b2f129` is the first complete version, and the baseline for all later measurements.** It
has the whole protocol, Raft with the recovering state, the shared log, the versioned store, gRPC and
HTTP, the client, the commands and the load generator, and no speed work.

    git checkout 9b2f129
    SERVER_CPUS=0-11 GENERATOR_CPUS=12-19 tools/benchmark/run \
      "--profile uniform --concurrency 1024 --warm-up 18s --duration 8s --users 100000" \
      "--profile cedarleaf --rate 10000 --warm-up 8s --duration 8s"

## Against `a221664`

On an idle 32-vCPU AMD EPYC virtual machine, alternately with `a221664`, in run order. Every run verified.

| | `9b2f129` | `a221664` |
|---|---|---|
| `uniform`, saves/s | 40,735; 39,826; 40,423 | 36,293; 40,921; 42,683 |
| `uniform`, µs of CPU per save | 263; 266; 259 | 270; 233; 228 |
| `cedarleaf` at 10,000/s, commit p99 in ms | 85.4; 23.7; 23.7 | 46.4; 17.5; 14.4 |
| `cedarleaf` at 10,000/s, µs of CPU per save | 1,017; 1,015; 1,009 | 978; 974; 979 |

During the first run of `a221664` the virtual CPUs waited 7.5 s for their host, against at most 0.6 s
in the others.

The gain is smaller than the storage benchmark's 75 µs predicted. The `uniform` window ends before
garbage collection starts at 60 s, and before much compaction; a longer comparison was not run.

The baseline has a fault that these runs avoid by warming up in a closed loop: under open-loop load a
cold cluster can collapse ([overload.md](overload.md)).

## Against `e44edf2`

The same command and machine type, with each commit's default loop count for four cores per node: **two at
`9b2f129`, one at `e44edf2`**. `CLUSTER_OPTIONS=--node-option=--loops=2` would make them equal, and was not run.
In run order; every run verified, and no save failed.

| | `9b2f129` | `e44edf2` |
|---|---|---|
| `uniform`, saves/s | 25,964; 36,876; 39,752 | 32,623; 33,514; 25,660 |
| `uniform`, commit p99 in ms | 98.0; 83.1; 67.6 | 56.4; 54.3; 67.5 |
| `uniform`, µs of CPU per save | 380; 289; 266 | 162; 156; 195 |
| `cedarleaf` at 10,000/s, commit p50 in ms | 23.6; 7.7; 7.2 | 7.9; 8.4; 9.2 |
| `cedarleaf` at 10,000/s, commit p99 in ms | 886.3; 172.4; 47.1 | 22.0; 22.3; 28.1 |
| `cedarleaf` at 10,000/s, read p99 in ms | 1,185.8; 162.6; 46.2 | 20.9; 22.5; 28.0 |
| `cedarleaf` at 10,000/s, µs of CPU per save | 1,018; 1,001; 1,018 | 581; 618; 609 |

During the first run of `9b2f129` the virtual CPUs waited 22 s for their host, against at most 1.2 s in the others.
The baseline's p99 is also higher than in the comparison above, so the ratio of the p99s is unreliable.
On `uniform`, `e44edf2` used about 5 of the 12 cores and the baseline about 10.

Each cluster of `e44edf2` then ran `--profile cedarleaf --rate 5000,10000,15000,20000,30000 --duration 10s`, which overloaded it:
117,120, 114,388 and 110,264 of 800,000 saves failed. These runs verified. A timeout ended the benchmark before it
printed the figures for each rate.
