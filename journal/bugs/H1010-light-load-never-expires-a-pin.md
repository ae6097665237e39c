# H1010: Under a light load, a pin fills the disk instead of expiring

**Found by** a developer, a model, in the simulation, while writing the test of [H332](H332-lagging-feed-fills-disk.md). It has not been run on real processes. Release 0.8.0 never released a pin for lack of space.

**How it showed.** One shard on disks of 4 MB overwrote 16 KB a second beside a backup's pin. The pin stayed, and saves got `DISK_FULL`. At six times that rate and disk size, the pin expired and no save was refused.

**Cause.** Since [H803](H803-small-burst-releases-an-old-pin.md), a pin is released only after the node has written a quarter of a reserve since its snapshot. `LoopDisk.publishWriteRate` reported a rate of 0 for a loop that wrote at most 64 KiB a second, so `WriteHistory` never counted those bytes.

**Extent.** Each loop could write up to 225 MiB an hour that way. So it took a nearly full disk, and a backup or export that ran for hours.

**Fix.** Each loop publishes the rate that it has measured. The threshold now decides only whether a loop paces its background work.

**Cost.** The entries of an idle group count too. In the simulation, a node with the oracle and one shard wrote 35 bytes a second, so it would take 17 days to write the 51 MiB of H803.

**Tests.** `SmallDiskTest#refusesNoSaveOfALightLoadBesideAnOldPin`, an expected failure before, and `#keepsAnOldPinOnAnIdleLowDisk`.
