# One disk budget

**Problem.** Nine classes compared the available space with thresholds of their own, and snapshot installs had a different reserve, which each loop booked for itself.
A move could fill its target before the planner withdrew it ([H85](bugs/H85-move-does-not-fit.md)), and an exhausted follower took a new allowance at each start ([H63](bugs/H63-catch-up-allowance-resets.md)).

**Decision.** `DiskBudget.Use` lists every use with the space that it must leave ([the table](../docs/flow-control.md#the-disk-budget)), and installs reserve from one sum for the node.

| Change | Why |
|---|---|
| A move's target enforces its own floor, for chunks and entries | The planner learns of a shortage a heartbeat later and acts through the map. At 32 MiB/s, the margin of a disk of 1 GiB lasts 0.8 s |
| The target counts its unflushed chunks, and flushes before it stops | The write buffer can exceed that margin. After the flush, the planner sees the same shortage and withdraws the move |
| Any incoming target can be withdrawn, also an added one or one of two | A target that has stopped would otherwise keep its move forever. One of two gives way only to a live node, since it may be promoted already |
| A backoff after a shard's second withdrawal | A shard far above the average size was copied again every 13 s |
| The catch-up allowance is durable | See H63 |

| Rejected, by reasoning | Why |
|---|---|
| Reporting each shard's size, and reserving it before a move | The shards of a loop share table and blob files, so an exact size takes a pass over the shard, and is still that before compression. With the floor, a wrong estimate costs only a wasted copy, so the trial moves stay too |
| Remembering how much space a withdrawn move had taken | Other data can cause a withdrawal. `withdrawsMoveWhoseTargetApproachesItsReserve` would then wait for 3.75 reserves for a shard of 8 MiB |
| A fixed floor for catch-up, in place of the allowance | A follower with 1% of its disk left must still store the few entries that were in flight, or it blocks its groups ([H37](bugs/H37-exhausted-followers-drop-entries.md)). A floor that low leaves nothing to compactions |

[H1](bugs/H1-full-follower-blocks-restart.md) and [H74](bugs/H74-final-records-stop-flushes.md) stay open. No order of priorities stores a backlog that does not fit, and H74 is about when a table is compacted.

**Tests.** Two tests of `MoveSpaceTest` let a target's copy grow with time, whatever the node did. It now grows at the same rate with each chunk that the target acknowledges. No real disk was filled for this change.
