# H730: A returning node fills its disk with snapshots, and its shards refuse saves (open)

**Found by** a developer, a model, in [runs D and F](../background-pacing.md#results) for H331.

**Symptom.** Two of six nodes with disks of 8 GiB returned under load, and needed snapshots of all their shards. One installed 12 of them in 36 s, and its free space fell from 3.0 to 0.66 GiB. Its shards refused 500,168 saves with `DISK_FULL` in 39 s, until the collector had caught up.

**Cause.** An install erases its group's rows, but their blobs share files with the other groups. They are freed only after a flush, a sweep that samples each file, and a lookup of every blob. Meanwhile `InstallSpace.tryReserveSpace` admits installs down to half a reserve, while one voter below a whole reserve stops its shards' writes.

**Open.** It was understood too late for a tested fix. The first thing to try: reserve against the floor of `Use.MOVE_STARTS`, and fall back to that of `Use.REPAIRS` only once a reclamation has ended since the erasure. The sender gives up after 30 s without progress and retains its files meanwhile, so the receiver should wait before it accepts the offer.

**Test.** None. The simulated store's blobs take no space on the disk whose shortage a node reports.
