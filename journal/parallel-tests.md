# Running the tests concurrently

**Problem.** CI took 40 minutes on 32 cores, because it was nearly serial: modules in sequence, `cli` on two JVMs, then TypeScript one file at a time.
At 0.7.0, on a faster but busy machine, Maven took 25 minutes for 2,785 Java tests, and `npm test` 4 for 88. The 293 tests of `cli` were three quarters of that, and they mostly wait for timers.

| Option | Result |
|---|---|
| `mvn -T` with more Surefire forks | Not built. A module's tests start only after those of its dependencies have ended, so the cluster tests start last. Surefire cannot give a fork its own cores, and TypeScript and lint stay outside |
| JUnit's parallel mode in one JVM | Not built. Tests change log levels and measure the heap and direct memory |
| One JVM for each class | Built first, and stopped after 8 minutes. The 50 simulation classes took 2,601 s in sum, against 179 s in one JVM. The machine's load was 80 to 100 against about 10, so that overstates it, but each JVM compiles the whole system again |
| One JVM for each cluster test class, and batches of 16 for the others | Kept |

**Design.** `tools/tests/test_runner` has two queues. Six workers have four cores and 1,000 ports each, for tests with real timeouts. Eight share the
remaining cores, for lint and the deterministic tests, whose results do not depend on their speed. No seed, timeout or fault changed.

**Wrong guess.** The deterministic tests looked like the larger part, at an extrapolated 18 minutes. In one warm JVM for each module they take under 5.
The critical path is the real-time queue: about 3,000 s of jobs on six workers, of which `ByteFlipTest` has 350 and `ReleaseUpgradeTest` 280.
Those workers use about half of their cores, so if the suite outgrows its 12 minutes, try three cores for each first.

**Traps.** `bin/cedartx` rebuilds when the sources are newer, which would replace classes under running tests, so `bin/test` calls it first.
Lint and the archive test run Maven, and so get copies of the tree. `Ports.findFreeRange` binds later than it checks, so each worker has its own range.
