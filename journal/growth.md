# Growth on real machines

## Questions

One machine cannot answer these, because loopback packets are cheap, and its processes share one disk.

1. Nine 4-core machines at 40,000 saves/s: do placement by load and the adaptive frame rate, so far only simulated, hold where packets cost CPU time outside the node?
   Which of these shortens the p99: timestamp messages that skip the link interval, a lower priority for background threads, paced responses, or another delay?
