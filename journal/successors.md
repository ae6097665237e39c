# Choosing a leader's successor

## Questions for real machines

1. Three two-core machines at 60% of their capacity: does a rolling restart, or 16 busy loops on one of them, fail saves, before and after? The simulation only models a cold process.
2. Fifteen four-core machines at 40,000 saves/s, with a continuous backup: does a rolling restart of all nodes fail saves?
