# L1100: A start on an empty directory overwrote the log ends of the real one

**Found by** an independent tester of the [outside log ends](../outside-log-ends.md), a model, on real processes. No release has that file. **Fixed.**

**Symptom.** One replica of a shard was down, among five nodes. The other two were copied, acknowledged a commit and were killed. They started once without their volumes, and then with the copies. The shard served the value from before that commit, in three runs of three.

**Cause.** Each loop had one slot, which the replacement overwrote as soon as one of the loop's groups had a leader. The replaced directory stays current for the [dormant groups](H65-one-counter-for-all-groups.md), and only that slot told it from its copy.

**Fix.** Each loop has two slots, and the parity of a log's ID selects one. A new log gets the parity that keeps the slot of the directory which can still return. That is the slot whose increment is nearest to the dormant groups' base value, or to the current counter if no group is dormant.
Two slots suffice, because the outside counter has only one base value: the next takeover makes the directory before the last one old for all groups.

**Why it is safe.** The test of a slot is unchanged: the same log ID, an adjacent increment and an intact checksum. A returning directory finds its own slots as if the replacement had written no frame, which was already possible. They hold only ends that its logs have synced, so the real directory passes.
A wrong choice of the parity overwrites a slot, as every replacement did before. To 0.8.0, which ignores the file, an ID is still a random positive number.

| Option | Verdict |
|---|---|
| Store the previous slots with the dormant groups | Rejected by reading. With many loops the outside counter would exceed one sector, and a torn write would end the dormancy |
| Copy the file at a takeover | Rejected by reading. That adds a third outside file, whose write must be ordered with the first increment |
| A replacement writes no slot while a group is dormant | Rejected by reading. Its own copies would pass for the groups that it serves |
| Two slots, selected by the ID | Chosen. A log keeps its slot across restarts without further state |

**Tests.** `RolledBackLogTest#recognizesADirectoryFromJustBeforeAKillAfterAReplacement`, with the mutant `rollback-kept-log-end`, and the next three tests. The tester's script now refuses the copies, and serves the commit from the real directories.

**Cost.** The file has 128 bytes for each loop instead of 64, and a log's ID has 62 random bits instead of 63. A frame still makes one write, and a start the same reads.

**Not covered.** If only the opens of the outside volume stall, for over 10 s, the loops' counters advance without the outside one. A copy from the start of that stall then passes, because its slot is over one increment ahead. The node has warned, and the fault model includes a failed outside file.
Accepting every later slot was not built. After a deliberate return to copies, for which only the outside counters were deleted, the abandoned log's slot could make an idle copy old at its second start.
