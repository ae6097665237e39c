# Growth on real machines

## Questions

One machine cannot answer these, because loopback packets are cheap, and its processes share one disk.

1. Nine 4-core machines at 40,000 saves/s: do placement by load and the adaptive frame rate, so far only simulated, hold where packets cost CPU time outside the node?
   Which of these shortens the p99: timestamp messages that skip the link interval, a lower priority for background threads, paced responses, or another delay?
2. Sixty machines: a pair of nodes has about a hundred messages a second, which nine machines cannot imitate. Which frame rate, route and number of loops gives the
   shortest commits at 40,000 saves/s, and which resource fails the first save at 240,000?
3. Nine machines again: with the new limit of the delay, do they hold 40,000 saves/s with one down, and with one loop or two?
4. Sixty machines with the resulting defaults: the latency at 40,000 saves/s, the loss of a zone, and the highest rate with 160 clients, with one loop and with two.
