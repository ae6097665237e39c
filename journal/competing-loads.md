# Saves beside expensive requests

`faults scenario resource-limits` runs each load of [memory-budget.md](memory-budget.md) for 10 s beside 500 saves/s.
In its first runs no save failed, but most cases missed a p99 of 100 ms, on a machine with a load average above its core count.
