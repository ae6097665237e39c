# The read ceiling

## Problem

Reads are two thirds of Cedarleaf's requests, and each took three round trips in a row: to the shard leader, from there to the oracle, and then to a follower, to confirm the leadership. The last two cannot overlap. A leader could confirm, be deposed, and then receive a tick above a commit of its successor.

## Decision

A leader with frequent reads replicates a ceiling 200 ms above its newest tick, and skips the confirmation below it. Its successor commits only above the ceiling. [protocol.md](../docs/protocol.md#reads) has the rules.

The steady phase of `tools/tradeoffs/run simulated note SEED`: 4,000 saves/s and 8,000 reads/s, with one-way delays of 1 ms. Seeds 1 to 3, at bdc95ed and its parent.

| | Confirmation | Ceiling |
|---|---|---|
| Read p50, ms | 8.18 / 8.17 / 8.17 | 5.50 / 5.51 / 5.49 |
| Read p99, ms | 17.4 / 17.2 / 17.2 | 16.9 / 17.2 / 17.0 |
| Frames per save | 12.17 / 12.18 / 12.20 | 10.89 / 10.82 / 10.85 |
| Log entries per save | 3.30 / 3.30 / 3.28 | 3.33 / 3.33 / 3.33 |

The p99 did not move, because it belongs to the viral counter, whose wait for intents had hidden the confirmation: see [viral-reads.md](viral-reads.md). One pair of runs with processes showed nothing, since 15,000 saves/s overloaded both sides on 3 x 3 shared cores.

## How a new leader passes the ceiling

The plan assumed that an election timeout outlasts the ceiling. But a killed leader is now replaced in about 30 ms, and a transfer takes less. These options were reasoned through, and only the last was built.

| Option | Why not |
|---|---|
| Wait for the ceiling | A failover would take up to 200 ms longer. |
| A ceiling of 20 ms | A shard with only reads would write 100 entries a second, and reads 20 ms apart would gain nothing. |
| Lower the ceiling before a transfer | It does nothing for a killed leader, and needs a hook in every kind of transfer. |
| Report the ceiling as a used timestamp | Safe, but the oracle's clock follows a used timestamp, and returns to the wall clock at 10%. Every shard then raises its ceiling from the new ticks, so 60 transfers in a row would put ticks 12 s ahead for two minutes. Snapshots and staged steps would expire that much early. |
| **Skip ticks, but not the clock** | Chosen. |

The tick request names the ceiling in a field of its own. The oracle raises its last tick to it, but at most to one second above its clock, and leaves the clock alone. Ticks then almost stand still until the clock has caught up, so the lead shrinks by a second per second. Leaders that change together share one skip. Five changes in a row are free, and so are five a second after that; a further one waits for at most 200 ms, [unless the oracle has just changed its leader](drill.md#cause-8-pauses-over-1-s). Safety needs none of this: the leader checks that its tick is above the ceiling, and otherwise asks again.

The cost is that a snapshot or a staged transaction can expire up to a second early. A change of the oracle's own leader already cost two.

A new leader also reports the ceiling minus 200 ms, which was an issued tick, as used. Without that, an oracle that an operator has restarted from an old disk could leave a shard without writes waiting for as long as its clock is behind.

## When no ceiling is proposed

A read proposes one only if the previous read was less than 200 ms earlier. Otherwise a shard with one read a second would pay three syncs for each, and never use the result.
