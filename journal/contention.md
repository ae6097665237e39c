# Contention on one value

## Problem

500 clients read and rewrite one value. Each commit invalidates every other client's read, so blind reruns waste most of
the work, and an unlucky client can lose forever. The target is 70% of one client's rate, with no client starved.

## Design

A rerun carries the priority of its first conflict. If it conflicts again, the key's leader holds the conflict back in a
queue (`RerunQueue`), reports one at a time, oldest first, and reserves the key for that rerun for up to 50 ms. Client
backoff alone was not measured.

## Results

| Run | 1 client | 500 clients | Attempts per update | Updates per client |
|---|---|---|---|---|
| Simulation, 1 ms network and disk | 115/s | 105/s | not recorded | 2 to 3 |
| 14 cores, three runs | 209, 207, 263/s | 337, 324, 380/s | 3.0 to 3.1 | 8 to 9, 7 to 8, 9 to 10 |
| A busy machine | 119/s | 150/s | 4.1 | 3 to 4 |
| An overloaded machine | 39/s | 33/s | 6.9 | 0 to 1 |

Three attempts are the design's minimum under full contention: the first, the queued rerun and the reserved one.

The last row missed the fairness check, because 12 s at 33 updates a second are fewer updates than clients. It also shows a
cost. A conflict is held for at most 2 s, so that its request does not time out. When one round over all clients takes
longer, each client makes a further attempt every 2 s. It keeps its priority, and so its position.

The queue's constants were left unchanged, since the rate passed in every run.
