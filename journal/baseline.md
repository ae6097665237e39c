# The baseline

**Commit `9b2f129` is the first complete version, and the baseline for all later measurements.** It
has the whole protocol, Raft with the recovering state, the shared log, the versioned store, gRPC and
HTTP, the client, the commands and the load generator, and no speed work.

    git checkout 9b2f129
    SERVER_CPUS=0-11 GENERATOR_CPUS=12-19 tools/benchmark/run \
      "--profile uniform --concurrency 1024 --warm-up 18s --duration 8s --users 100000" \
      "--profile cedarleaf --rate 10000 --warm-up 8s --duration 8s"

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
