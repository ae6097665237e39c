# H1010: Under a light load, a pin fills the disk instead of expiring (open)

**Found by** a developer, a model, in the simulation, while writing the test of [H332](H332-lagging-feed-fills-disk.md). It has not been run on real processes. Release 0.8.0 never released a pin for lack of space.

**How it showed.** One shard on disks of 4 MB overwrote 16 KB a second beside a backup's pin. The pin stayed, and saves got `DISK_FULL`. At six times that rate and disk size, the pin expired and no save was refused.

**Cause.** Since [H803](H803-small-burst-releases-an-old-pin.md), a pin is released only after the node has written a quarter of a reserve since its snapshot. `LoopDisk.publishWriteRate` reports a rate of 0 for a loop that writes at most 64 KiB a second, so `WriteHistory` never counts those bytes.

**Extent.** Each loop can write up to 225 MiB an hour that way. So it takes a nearly full disk, and a backup or export that runs for hours.

**Fix.** None yet. `WriteHistory` could count the bytes that the logs append, whatever their rate.

**Test.** `SmallDiskTest#refusesNoSaveOfALightLoadBesideAnOldPin` is an expected failure. It fails on five seeds, and passes on them without the pin.
