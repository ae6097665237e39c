# H730: A returning node fills its disk with snapshots, and its shards refuse saves

**Found by** a developer, a model, in [runs D and F](../background-pacing.md#results) for H331.

**Symptom.** Two of six nodes with disks of 8 GiB returned under load, and needed snapshots of all their shards. One installed 12 of them in 36 s, and its free space fell from 3.0 to 0.66 GiB. Its shards refused 500,168 saves with `DISK_FULL` in 39 s, until the collector had caught up.

**Cause.** An install erases its group's rows, but their blobs share files with the other groups. They are freed only after a flush, a sweep that samples each file, and a lookup of every blob. Meanwhile `InstallSpace.tryReserveSpace` admits installs down to half a reserve, while one voter below a whole reserve stops its shards' writes.

**Fix.** Two rules. Since [H840](H840-one-full-disk-stops-writes.md), the returning node's disk refuses no save while the other replicas have two reserves. And below two reserves, a loop accepts a snapshot that replaces rows only 10 s after the previous one has ended, so that the collector keeps up.
It refuses the offer, so the sender retains nothing meanwhile. The offer has a new field that says whether commits wait for the receiver; such a snapshot is never delayed.

**Rejected.** Waiting for a reclamation, the first plan: that rewrites every blob file with any garbage at full speed, which the peak cannot afford.

**Test.** `InstallPacingTest`, with the mutation `repair-install-awaits-collection`. It shows the pacing only, because the simulated store's blobs take no space on the disk whose shortage a node reports. The run on six machines was not repeated, and the 10 s are not tuned.

**Cost.** On a disk that stays below two reserves, a node's return takes 10 s longer for each shard of a loop.

**Question for real machines.** On 15 four-core machines with disks of 8 GiB, at 40,000 saves/s and with a default continuous backup, do the power loss and the return of a zone still fail saves after these two rules? One machine cannot carry that load.
