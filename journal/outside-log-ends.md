# The log's end outside the data directory

**Problem.** The outside counter advances every 250 ms. A copy from the last interval before a kill matched it, and two such copies lost confirmed commits on real processes ([L24](bugs/L24-undetectable-rollbacks.md#a-copy-from-just-before-a-kill)).

**Decision.** After a frame's two syncs and before its acknowledgment, the log's thread writes 36 bytes to its loop's slot in `cedartx-CLUSTER-NODE.log-ends`: the log's ID, the counter, the end and a checksum.
A start raises the end in the loop's counter to that of the slot, and then compares as before. So a kill now gets the same check as a clean stop.

## Options

Only the chosen ones were built. The others were compared by reading.

| Option | Verdict |
|---|---|
| A synced write | Rejected. It would also cover a power cut, but adds a third sync, on a second volume, to each frame |
| A mapped page, as first proposed | Rejected. A store after a writeback is a page fault, which waits for the file system. The thread is then in Java code, so the next safepoint stops every event loop. A full disk raises SIGBUS |
| An unsynced `pwrite` | Chosen. The page cache keeps it just as well, a stall blocks one thread in native code, and an error is an exception |
| A file in `/dev/shm` | Rejected. A container's restart and the unit's `RemoveIPC` delete it |
| Slots in the outside counter's file | Rejected. That file is synced four times a second, and a write can wait for that |
| A writer thread, for which the log waits with a timeout | Rejected. It adds two thread switches to each frame |
| The log's thread writes, and the loop watches it | Chosen. The loop checks every 500 ms, and acknowledges if it sees one write twice. Until that write returns, frames use a pool thread and skip the file |

## Why no restart looks like an old copy

| Event | Reason |
|---|---|
| A power cut, a torn tail or a failed sync | A slot has only ends whose syncs have succeeded. A torn slot fails its checksum |
| A damaged log | The comparison uses `log.end`, which still has the end |
| A deleted or replaced log | The slot names the log's ID. An outdated log writes no slot until it is adopted, and then uses its loop's [other slot](bugs/L1100-replacement-overwrites-log-ends.md) |
| A return to 0.8.0, and another upgrade | A slot counts only within one increment of its loop's counter. Otherwise a log that restarted its sequence under 0.8.0 would be behind it |
| A deliberate return to copies | A slot counts only beside its directory's outside counter, so the deletion of that file is still enough |
| A missing, read-only or full outside directory | The slot stays behind. The node warns, and retries at each increment |

## Measurements

A Python loop made two direct, synced writes and then the unsynced one, 26,579 times in 100 s. All were on one ext4 volume of a virtual machine with 32 cores, at a load average of 120 to 145. It ran once.

| Time in µs | Median | p99 | p99.9 | Maximum |
|---|---|---|---|---|
| The two synced writes | 1,397 | 11,585 | 22,338 | 210,962 |
| The unsynced write | 12 | 54 | 1,110 | 6,724 |

So a frame takes about 1% longer there. A frame holds many saves. The headline benchmark was not timed.

Three real nodes with two loops shared one outside volume, with four clients. Nine kills of all nodes under load marked no old copy. They included an upgrade from 0.8.0, a return to it and a second upgrade. That ran once too.

| Outside volume | Longest time without a commit |
|---|---|
| Healthy | 0.07 s |
| Frozen with `fsfreeze` for 15 s | 0.76 s |
| Full, without the file | 0.11 s |
| Read-only | 0.04 s |

The simulation has no outside files; it only marks a copy as recognized. Its order of tasks is unchanged.

## Limits

- After a power cut the slot can be behind, so a copy from the last 250 ms before it still passes. So does one from just before a kill, if the power fails before the writeback. The node then finds the same files as after a power cut at the time of the copy.
- A frame whose write fails, or stalls for over 0.5 s, is acknowledged without it. So are the frames while [all writes are slow](bugs/P1020-slow-outside-volume-delays-commits.md), and those between a [deletion of the file](bugs/L1021-deleted-log-ends-stay-absent.md) and the next increment.
- If a copy's other loops have written nothing since, they are current. The copy then takes over the outside counter at once, and the original can no longer be put back without a recovery.
- A replacement writes no slot before its first increment, for which its replicas now wait ([L950](bugs/L950-put-back-after-a-short-recovery.md)).

## The VMClock device in the systemd unit

`PrivateDevices=yes` hid `/dev/vmclock0`. For access to some devices, systemd.exec(5) of systemd 252 advises `DeviceAllow=` instead, so the unit now has `DevicePolicy=closed` and `DeviceAllow=/dev/vmclock0 r`.
The unit's system call filter and empty capability set already had that setting's other effects. The node now sees the names in `/dev`, and `systemd-analyze security` rates it 1.7 instead of 1.5.
A bind mount into the private `/dev` was rejected: the manual does not promise it, and a failed mount would fail the start. The unit was checked with `systemd-analyze verify`, but not run, and neither was the udev rule.
