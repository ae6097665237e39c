# L858: two old copies on new machines lost commits

**Found by** a reader of the fault model, a model. It was part of [L24](L24-undetectable-rollbacks.md). **Fixed,** unless every member of the group is on a new machine.

**Symptom.** A and B commit while C is down. A and B then start on new machines from earlier copies, or one from a copy and one empty. With C they elect a leader without the commits.

**Cause.** Such a copy lacks its outside counter, unlike a disk after a power cut. But an election with every member counted any number of unverified disks, so that a new or moved cluster could start.

**Fix.** `DiskEvidence` has the level `RELOCATED`, for a directory that has had an outside counter and now lacks it. It counts as lost, unless every member is relocated or lost.
A directory is also relocated if its machine has none of the permanent hardware addresses that it has recorded. That exposes a snapshot of a whole machine, counter included, that starts as a new instance. Automatic trust then skips it too.

| Option | Verdict |
|---|---|
| Every unverified disk counts as lost beside a verified one | Rejected by reasoning. Founders and added replicas are unverified too, so a power cut just after the first election, or during a move and a rebuild, would need an operator |
| No exception for a group that has moved whole | Rejected. A container without a lasting outside counter would need an operator after each power cut |
| The machine's `product_uuid` or VM generation ID | Only root can read the first, and Linux exposes no file with the second |

**Tests.** `ModelCheckTest#losesNoCommitThroughACopyOnANewMachine` came first, and found `COPY_DISK 1, STOP 2, WIPE 0, ROLL_BACK_RELOCATED 1, START 2` on the old code.
`RolledBackDiskTest` has two copies, the trust and the whole move, and `RollbackDetectorTest` the marks; the mutants are `raft-relocated-*`, `rollback-relocated-mark` and `rollback-changed-machine`.
On three real processes, two copies refused every read, and a whole move served unaided. The hardware addresses were tested only with a directory in place of `/sys/class/net`.

**Cost.** Two current directories of a group that move at once, beside a third that stays, wait for `cluster trust-disks`, which `status` advises. So does one beside an empty disk, and so do two containers that lose their counters together.
A node whose volumes move to another machine is not trusted automatically until it has been readmitted. Votes and reports have one more field, which 0.8.0 ignores. [L930](L930-copy-from-before-finalize.md) was a hole in this fix.
