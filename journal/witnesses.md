# Witnesses

**Problem.** [Automatic trust](automatic-trust.md) cannot detect the rollback of a whole machine. A witness is a node without a replica of a group, which stores a term, a vote and one log position for it.
If every commit reaches three of four nodes, any three can resume after a power cut although one of them is an old copy.

**Decision.** Witnesses were built, measured and reverted. They slow every commit, in a system whose main target is its latency. The default stays the wait for an operator,
with automatic trust as an option. Commit 7bcdc92c has the code, which `-Dcedartx.witnesses=true` turns on.

## Comparison

| | Wait for an operator | Automatic trust | Witnesses |
|---|---|---|---|
| Commit p50, all up, ms | 7.8; 7.4; 7.3 | The same commit path | 11.4; 11.4; 11.1 |
| p99 | 21.2; 16.8; 23.8 | | 26.4; 24.7; 27.4 |
| Commit p50, one node down, ms | 8.0; 7.2; 7.2 | The same commit path | 12.9; 12.7; 12.6 |
| p99 | 28.6; 16.5; 22.1 | | 33.4; 26.7; 33.7 |
| Shards that two failures stop, on 4, 5, 6, 9 and 60 machines, % | 50, 30, 20, 8.3, 0.2 | The same | 100, 60, 20, 8.3, 0.2 |
| Time from the start to service without a zone | Until an operator acts | 11 to 16 s, with a delay of 5 s | 14 to 25 s, on a busier machine. In the simulation 4.9 s |
| A rolled-back machine beside a missing one | Waits | Can lose commits | Waits, or serves without a loss |
| Fewest machines | 3 | 3 | 4, and 6 for a zone |
| Lines of product code | 0 | 200 | 757, without the parts below |

The latencies are three alternating runs of `tools/benchmark/witnesses` in that commit: six nodes on one idle machine, 10,000 `uniform` saves/s for 20 s, three witnesses for each shard, all verified.
Witnesses added 3.7 to 8 ms to the p99 with all nodes up, against a limit of 2 ms for a default. An earlier single pair had 31.9 ms without them and 25.1 with them.
The shares count every pair of failed machines against the first map of 60 shards in three zones.

## The rules that were built

They only add to the existing rules, so that the old safety argument stays, and the new recovery is the one thing to prove.

1. A commit or a confirmation needs its usual quorum, and also every member or a majority of the witnesses. With four or more voters, one member may be missing.
2. A witness gets only a position that a quorum has stored. Otherwise the missing leader could be the only holder of it, and the group would wait.
3. After 3.2 s without a leader, a replica coordinates a recovery. The answering disks count as current if a majority of the witnesses has no position beyond the source's log, or if four of five voters answer.
4. Those witnesses vote in the recovery's new generation, and then refuse older terms. That ends a leader that runs beside a second process.
5. Two entries change the witnesses. Between them, a quorum has a majority of both sets. An operator's recovery removes them.

No hash of the entries was needed, since every recovery begins a generation and no process leads a term twice.

**Not built:** the oracle's confirmation of timestamps asks no witness, so a second process can break it. An outage does not exclude the missing replica, so it needs the witnesses throughout, which
raises the figure with one node down. A leader asks the witnesses at once, without a wait of 1 ms for the third replica; a variant that waits for the next tick was slower in one run on a busy machine.
A dead witness is replaced only once it is decommissioned. No second reader has checked the rules, and their mutants have no tests.

## Tests and wrong guesses

| Test | Result |
|---|---|
| `SimulationTest` of one group, 100,000 seeds with changing witnesses, moves, one to five voters, reads, second processes and old copies | No loss and no stale confirmation. Seed 79049 did not converge: the leader's own second process never hears from it |
| `ModelCheckTest` with power cuts and rollbacks | No loss in 5,604 states of four nodes (four steps, with demotions, before the last change to rule 1), 870 with five voters and 828 with three witnesses (three steps) |
| The same with second processes, wipes and moves | Stopped in its second step, at the same stale second process of the leader. So that scope is not covered |
| `WitnessTest`: 4, 6 and 9 simulated nodes under load, each machine or zone missing, and a rolled-back replica or witness | Valid histories. The shard waits only beside the rolled-back replica |
| Six real processes under load, each zone missing in turn | Every shard committed after 25, 23 and 14 s, and the history was valid |

Only the real processes showed two errors, because the simulated oracle has three voters. With five voters on six machines, the oracle's one witness shares a zone with a voter, so four voters had to recover without it.
My first fix let them elect a leader, which then could not commit without the fifth voter or the witness.
