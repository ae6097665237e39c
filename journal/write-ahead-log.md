# Write-ahead log: recycled segments

## Problem

Every commit waits for two syncs, and every loop syncs up to thousands of times a second, so both the
latency and the CPU cost of `fdatasync` matter. Recovery must also tell a torn tail from corruption.

## Options

A script wrote 30,000 bytes and called `fdatasync`, 500 times per mode, alternating the modes for
three runs, on ext4 on a virtual disk of a shared 32-core machine. Times are in µs per write and sync.

| File | p50 | p99 | CPU of the calling process |
|---|---|---|---|
| Growing | 515, 419, 514 | 866, 644, 813 | 251, 195, 225 |
| Preallocated with `fallocate` | 412, 389, 425 | 607, 620, 653 | 186, 169, 172 |
| Overwritten (recycled) | 167, 202, 198 | 294, 376, 490 | 70, 84, 79 |

## Decision

Recycle retired segments: a sync takes less than half the time and CPU. `fallocate` gains at most a
quarter, presumably because the first write to an extent still changes file metadata, and Java has no
standard call for it. Filling new segments with zeros would double the bytes written, so new files
simply grow, and the gain starts when the first segment is retired. It has not been measured end to
end.

Recycling costs these rules:

- The end of a file says nothing. Each segment's header records where the previous one ends.
- Stale bytes must not parse. A frame's checksum covers the segment's sequence, a salt and the position.
- A file is renamed into the log only after its header and first frame are durable.

Blocks of an unsynced write may be lost in any order, so a valid *record* after a damaged one proves
nothing. One *frame* per sync does: a frame is written only after the previous one is durable, so a
valid frame header after an invalid frame proves corruption. The price is that recovery searches the
rest of the last segment for such a header.

## A torn frame that looked like one wrong byte

Seed 103 of the crash test tore a frame of 1,141 bytes, whose checksum then matched a single wrong byte by chance. The odds are
255 times the length in 2^32, or 1 in 15,000 for that frame. Recovery reported damage, which is safe but costs a repair. It now
applies the correction to a copy, and accepts it only if every record's own checksum holds.
