# H3: large entries and snapshot chunks block heartbeats

**Found by** independent testers of replication, limits and storage, all models.

**How it shows.** At 100 to 500 Mbit/s between nodes, a legal commit causes an election storm and may never finish. A snapshot deposes its sender, or is sent several times over.

**Cause.** An entry or a row travels as one frame, and the heartbeats of all groups wait behind it for longer than an election timeout. A partly received frame does not count as contact. `SnapshotSender` resends a chunk every 200 ms whatever its size.

**Fix.** [Large records travel in chunks](../chunked-records.md). An earlier attempt delayed each resend of a snapshot's chunk by the window's time at 10 MB/s; `snapshotIsSentOnce` still failed, for a reason that was not traced.

**Tests.** Three tests of `LimitedBandwidthTest` were expected failures. They model 100 Mbit/s per node, with one value of 8 MiB.

## Failed attempt: moving data counts as contact (c5dd637a, undone)

`FrameChannel` reported reads that kept ending within a frame, and both ends then treated the link as saturated. Such a link took no detour, postponed the resends of large calls, and
postponed election and snapshot timeouts to 15 s after the last message. A commit of 31 MiB then finished at 100 Mbit/s, in 12 to 50 s and with up to 14 new leaderships.

An independent tester of the network, a model, found three regressions that are worse than H3. It ran three nodes and six shards over kernel TCP, limited by `tc tbf`.
The table counts the failed saves of 100 bytes (20 a second, timeout 5 s) during a fault of 24 s.

| Limited | Mbit/s | Other load | With the attempt | Before it |
|---|---:|---|---|---|
| Both links of the oracle's leader | 2 | 5 saves/s of 200 kB | 289/472, 455/464 | 0/471, 0/471 |
| The same | 10 | 3 saves/s of 1 MB | 434/472 | 0/472 |
| The same | 1 | 100 saves/s of 4 kB | 375/458 | 0/461 |
| The same, as a control | 1,000 | 5 saves/s of 200 kB | 0/473 | 0/473 |
| One link | 2 | 5 saves/s of 200 kB | 244/471, 219/474 | 0/474, 0/473 |
| One direction of one link | 2 | 5 saves/s of 200 kB | 330/470 | 0/473 |
| One link | 0.256 | 20 saves/s of 20 kB | 152/473 | 0/473 |

1. **A node with degraded links kept its leaderships.** Old messages kept arriving from its queue, so the 15 s never expired. With TLS and two loops, 1,858 of 1,873 saves failed in 90 s, against 0 of 1,875.
2. **One degraded link was no longer avoided.** Any arriving bytes ended the detour, with no time limit and no minimum rate.
3. **The degraded leader demoted a healthy voter**, so killing the degraded node left one or two shards down until an operator acted: 4 of 7 runs, against 0 of 3.
   By reading, saturation preserved the leader's majority while the voter's absence kept growing.

The attempt had also changed the network model of `LimitedBandwidthTest` to report the progress of a frame that was still queued. With reports only during a frame's transmission, `largeCommitCausesNoElection` failed.

Its poll before the resend of a large snapshot chunk was undone too: with the poll alone and the original model, `snapshotIsSentOnce` still fails.

Another attempt must distinguish a busy link from a degraded one, and arriving bytes alone do not. Fragments that heartbeats overtake were rejected by reading: a heartbeat names
the last entry sent, so the follower would reject it, and it would still wait in the socket's buffer.

**After the undo,** one run each at 2 Mbit/s failed 0 of 476 small saves with both links limited, and 0 of 475 with one. `DegradedLeaderTest` requires a leader with degraded links to lose
its leadership. It fails on c5dd637a once its model reports the progress of frames. It disables the balancer, which in the simulation returned the leadership to the degraded node four times in 6 s.
