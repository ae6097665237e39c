# H1, H16 and H17: outages that are open

No fix has been tried for these. Each has an expected failure in `KnownOutagesTest`.

| Bug | Found by | How it shows | Cause | Test |
|---|---|---|---|---|
| H1 | Two independent testers, models | With one follower's disk full, its shards serve no read after a restart of other nodes | That follower drops entries above 4 KiB but stays a voter, so the first entry of an all-voter election never commits | `servesReadsAfterRestartBesideFollowerWithFullDisk` |
| H16 | The runs in [partial-failures.md](../partial-failures.md) | At 70% of capacity, saves fail beside a slow node and around restarts, and leadership can stay on a slow node | With two peers, a node is compared with the worse one. The other causes are in that file | `movesLeadershipOffSlowDiskBesideWeakPeer` |
| H17 | [outages-without-an-operator.md](../outages-without-an-operator.md) | After a power cut with one machine missing, shards wait for an operator | The running nodes cannot prove that their disks are current | `servesReadsAfterPowerCutWhileOneNodeStaysDown` |

A simulation of a kill and a cold restart at 70% of the closed-loop capacity failed no save, so H16's test covers only its leadership part. H17's test covers only the power cut.
