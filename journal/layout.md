# The layout of modules and packages

## Problem

A design review of 0.7.0 found that the code was slow to change. `server.loop` had 56 classes in one package, and 39 of
them formed one dependency cycle, so none could be read without the others. Five groups of packages were cyclic. The
server archive shipped the simulator, the load generator and the fault injector. "Tick" meant both the 10 ms timer and
a timestamp from the oracle, in `TickClient` even within one class.

## Result

Counted on the main sources, from imports and class names. The later column includes the other changes of 0.8.0 up to the move.

| | 0.7.0 | After |
|---|---:|---:|
| Cyclic groups of packages | 5, with 24 packages | 0 |
| Packages | 47 | 70 |
| Largest package under `server.loop`, in classes | 56 | 13 |
| Largest class cycle there | 39 | 6 |
| Classes in the root packages of `server` and `storage` | 18 and 35 | 2 and 0 |
| `FrameRouter`: constructor parameters, and lines | 12 and 172 | 4 and 87 |
| Lists that a part of a loop had to join (ticks, counters, closing, two record switches) | 5 | 1 |
| Classes that compute a slot's shard | 3 | 1 |
| Varint encoders | 4 | 1 |
| Lines of test tooling in the server archive | About 18,300 | 0 |

## The cycle of 39 had four causes

The loop needed no redesign. Sorting its classes into layers and listing the upward references
found few. Six classes used the constant `NodeLoop.TICK_NANOS`, which tied most of
the package to its top. Three classes at the bottom named `ReplicaDriver`: `LoopContext` through the intent limit,
`DiskSpaceMonitor` and `ReplicaMarks`. Moving the constant to `TickTimer`, one getter, one parameter and one interface
of two methods removed them. The remaining cycle is `ReplicaDriver` with its five parts.

Components are one ordered list, and do not register as they are constructed. The order of construction follows the
dependencies, while the order of ticks is behavior, and the list keeps it as it was. `NodeLoop` shrank only from 480
to 468 lines, because most of it is its public interface. The end of a turn stays explicit code: its order matters
for latency, and it is on the path of every save.

## What the review proposed, and was not built

| Proposal | Decision |
|---|---|
| A `replica` module for the deterministic loop | Packages under `server.loop`. The loop shares its Protocol Buffers with the transport and the bootstrap, so those files would have had to be split. `ArchitectureTest` already keeps threads and sockets out, which a module that depends on Netty's buffers and on `storage` would not |
| A `runtime` module | The package `storage.runtime`. `raft.memory` stays, since every user depends on `raft` anyway. Each module adds a serial step to the build |
| `client.internal` | Not built. The internal classes are package-private, and a second package would make them public |
| `storage.key` below `wal` | It is above `kv`, because a row's key names its table. `ShardStore` and `CachedRow` needed their own package between `index` and `key` |
| `MemoryStore` and `MemoryDirectory` in the harness | The tests of `storage` use them, and they use `storage`, which Maven refuses as a cycle. They are the package `storage.fake`, in a second jar of that module |

Splitting has a price in Java: 465 declarations in 80 files became public.

`ShardMap` only prepares for splits. It owns every lookup, and a new cluster's map stores the metadata group's number.
That number still equals the shard count, and arrays indexed by shard still assume that shards are numbered from 0
without a gap.

## The harness

The harness adds its commands through `ServiceLoader`, so there is one `Main` and one launcher, and the class path decides
which commands exist. Its archive is complete by itself, because load generators run on other machines than the nodes.
The manual links to the journal and to source files, which no archive holds. `bin/package` turns those links into text,
and `tests/archive.sh` checks all others, with their anchors.

No module declared Guava, so all got the Android variant through gRPC. The lint profile now runs Maven's dependency
analysis. It reads bytecode, and so took `grpc-stub` for a test dependency of the harness, although the compiler needs
it for a superclass. The check of scopes is therefore off.

## Moving the code during other work

One deterministic script did the moves and renames. Unmerged work crossed it by running the same script on that work, and
committing the difference. In a trial with eight commits that changed 248 files, this gave the same tree as moving after them.

The script asks `javac` which package-private declarations another package will use, and widens only those. The renames
are textual. A "tick" became an *oracle timestamp*, as opposed to a commit timestamp, which adds an offset. Metric names
such as `tick_fetched`, the option `--right` and the model's `shared_ticks` stay, since users depend on them.

The rehearsals found three errors that the compiler could not:

- A service's file is named after its interface. With the interface moved, everything compiled, and the harness commands were gone.
- The rename of prose rewrote mutation names, and the code in mutation markers that wrap to a second line.
- Two sentences got the wrong meaning of "tick", one in each direction. Only reading every changed comment found them.

In a rehearsal, 30 simulation seeds gave the same trace digest and event counts before and after the script, and all 624 mutants compiled.

**A trap of the package move.** Its script finds the declarations to make public by compiling. Run without generated sources, it missed some, and
a commit that was carried across the move thus made a field package-private again, which broke the build.
