# H763: After a restart under load, reserved cores starved the compiler

**Found by** a model, in [power cuts](../power-cut.md#reserved-cores) on six machines, an hour after cores began to be reserved beside a network tunnel. Release 0.8.0 reserved them only on a machine without other busy processes.

**Symptom.** In five of six cuts, 90% of the rate took 42 to 50 s, and 48,000 to 135,000 saves failed after second 20. Without the reservation it took 23 to 27 s, and at most 14,000 failed.

**Cause.** A node reserved cores once it counted as warm, and real load ends the warm-up at once. The compiler and the flushes then had only the idle time of two cores, and the compiler was still busy after 50 s. Leaders also moved twice as often; why was not traced.

**Fix.** A node whose warm-up real load has ended reserves no core for 60 s.

**Test.** `WarmUpTest#leaderServesDuringWarmUpAndEndsItUnderLoad` checks that condition. The recovery itself needs real machines.
