# P925: While timestamps are ahead, clients date their IDs in the future (open)

**Found by** an independent tester of the fix for [P7](P7-slow-device-gets-expired.md), a model, on real processes. That fix caused it. **Open.** It costs only disk space.

**Symptom.** A cluster had once run with clocks a year ahead, and had a retention of 60 s. After one read, a client with a right clock dated its IDs a year ahead, so their outcomes were not purged.

**Cause.** The client takes a timestamp for a date. From its replies, it cannot tell a cluster that is a year ahead from its own clock being a year behind.

**Why the fix stays.** P7 failed every save of a device in plain use. This needs most clocks of the metadata group to have been far ahead, and fails nothing.
Using the cluster's time only after a first `EXPIRED`, as the tester proposed, would leave that save with an outcome that "may have applied".

**Left to try.** A reply could carry the timestamps' lead, which the node knows from the clock's history.

That was not built before 0.9.0. It adds a field to every read and commit reply in two protocols, and both clients would have to withdraw a time that they learned before the correction. A client cannot fix it alone: its replies equal those of `IdClockTest`, which has the opposite expectation.

**Test.** `LifetimeSimulationTest#clientWithARightClockDatesIdsByItWhileTimestampsAreAhead`, an expected failure with the Java client on a simulated cluster.
