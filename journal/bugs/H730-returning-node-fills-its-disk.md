# H730: A returning node fills its disk with snapshots, and its shards refuse saves

**Found by** a developer, a model, in [runs D and F](../background-pacing.md#results) for H331.

**Symptom.** Two of six nodes with disks of 8 GiB returned under load, and needed snapshots of all their shards. One installed 12 of them in 36 s, and its free space fell from 3.0 to 0.66 GiB. Its shards refused 500,168 saves with `DISK_FULL` in 39 s, until the collector had caught up.

**Cause.** An install erases its group's rows, but their blobs share files with the other groups. They are freed only after a flush, a sweep that samples each file, and a lookup of every blob. Meanwhile `InstallSpace.tryReserveSpace` admits installs down to half a reserve, while one voter below a whole reserve stops its shards' writes.

**Attempt.** Two rules. Since [H840](H840-one-full-disk-stops-writes.md), the returning node's disk refuses no save while the other replicas have two reserves. And below two reserves, a loop accepts a snapshot that replaces rows only 10 s after the previous one has ended, so that the collector keeps up.
It refuses the offer, so the sender retains nothing meanwhile. The offer has a new field that says whether commits wait for the receiver; such a snapshot is never delayed.

**Rejected.** Waiting for a reclamation, the first plan: that rewrites every blob file with any garbage at full speed, which the peak cannot afford.

**Test of the attempt.** `InstallPacingTest`, with the mutation `repair-install-awaits-collection`. It shows the pacing only, because the simulated store's blobs take no space on the disk whose shortage a node reports. The run on six machines was not repeated, and the 10 s are not tuned.

**Cost.** On a disk that stays below two reserves, a node's return takes 10 s longer for each shard of a loop.

**Question for real machines.** On 15 four-core machines with disks of 8 GiB, at 40,000 saves/s and with a default continuous backup, do the power loss and the return of a zone still fail saves after these two rules? One machine cannot carry that load.

**Answer: yes, so the bug is still open.** In [one run of 9562e5c5](H331-returning-zone-fails-saves.md#two-cycles-on-9562e5c5), the first return failed 212,467 saves and the second 2,199,135. The reserve was 793 MiB.

| | First return | Second return |
|---|---:|---:|
| Refusals with `DISK_FULL` | 44,624 | 1,825,852 |
| Free space of the ten senders while the zone was down, lowest sample of each | 2.5 to 2.7 GiB | 1.9 to 2.1 GiB |
| The same during the return | 0.94 to 1.56 GiB | 1.00 to 1.57 GiB |
| Senders that fell below their reserve | 1 of 10 | 7 of 10 |
| Returning nodes that fell below their reserve | 2 of 5 | 4 of 5, and three of them below half of it |

H840's rule needs two reserves, 1.55 GiB, on both other replicas, and nearly every sender fell below that during a return. That is the likely reason why it did not help; the leaders' decisions were not recorded.
The pacing did not keep the returning nodes above their reserve either. Two of them fell below it again after they had become ready.

**So the pacing is removed,** with its field and its test; commit 39df6826 has them. It showed no gain, and the returns took 229 to 432 s, against 159 to 253 s on other hosts before it. The build without it has not run on real machines. H840's rule stays for its own bug.

**Test.** `SmallDiskTest#refusesNoSaveWhileAReturningNodeInstallsSnapshots` is an expected failure. In it, the log and the blob files of each node share one file system with about 1.6 reserves available, and each storage task of the returning node takes 40 ms longer. On eight seeds, 25 to 58 of 400 adds got `DISK_FULL`, each for the returning node's disk. None did on five seeds without the outage. The test has no CPU costs, so it shows neither the senders' loss of space at the peak nor their overload.
