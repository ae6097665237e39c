# The archive's state is in its target

## Problem

Independent testers, all models, found three losses and five hangs with one cause: a backup believed its memory. It remembered that the directory was empty, which feed it had, and which files it had written, and compared none of that with the target again.

## The rule

A write depends on files that the target must have at that moment, and everything else follows from a listing.

| Step | Evidence |
|---|---|
| Any write to an archive | `archive.json` names this cluster and feed |
| A change file, and so an acknowledgment | Its predecessor exists too. [Several are written at once](backup-at-the-peak.md#the-design), and published in order |
| A file of a full backup | The backup's claim exists |
| The success of a full backup | One listing has the claim, the manifest and every page file |
| The metrics, the next full backup and the pruning | The latest listing, and the files published since |
| The deletion of a feed | The cluster says that the feed itself has expired |
| The end of a follower | A gap's mark, a pruning or a damaged file |

## Options

**Noticing an absent volume.**

| Option | Verdict |
|---|---|
| Create no directory | Not enough. The archive can be the mount point itself, where `archive.json` is then rewritten |
| Check before the write, or read back after it | The volume can change between the two steps, and it needs to do so only once |
| List after each file | A tester measured 6 s for `--status` with 345,000 files, and a file is due every 2 s |
| **Check between the creation of the temporary file and its rename** | Chosen. The rename succeeds only in the directory of the creation, so a wrong publication needs two changes of the mount within one file's check and rename |

Deletions are checked afterwards. A deletion in an empty mount point succeeds, and the next one could then remove changes whose full backup still exists.

A backup that *starts* while the volume is absent cannot know that, and creates a new archive with a new feed. It adopts the real one when that returns. It must then forget its durable timestamp, which would expire the real feed. It does not delete the other feed, since it cannot tell which of the two archives is the real one.

**Exclusion.** A conditional write is the obvious claim, but some stores ignore the condition, and some file systems have no hard links. So a full backup uses a unique file and a listing. The creation of an archive cannot: after a crash it must restart unattended, and a stale claim looks like a paused one. It uses the conditional write, and falls back to adopting whichever name was written last.

**A standby's identity.** Binding it to the cluster ID alone would have fixed H308 without any exclusion. But after all disks return to old copies, only the clocks would then separate the old history from a new archive of the same cluster.

## The test

`ArchiveFaultTest` runs two backups with a file every 20 ms, their pruning and a follower against real clusters. A seed injects an error or a crash before or after an operation, a delay, or the absence of the archive or of `changes/`, until every kind of operation has had every fault. It checks each acknowledgment and each reported interval against the volume, and compares exports, a restore and a promotion with the commits.

With `GuardedTarget`'s checks removed, both seeds that were run fail at an acknowledgment. The first version of the test also required the files *below* the oldest full backup to be contiguous, and failed in 2 of 9 seeds. No restore reads those, and a late writer or a pruning during the absence of `changes/` leaves some until the next pass. It also promoted once a full backup had the last commit, although a standby reads only change files. Both were errors of the test. After one more failure, the checks during the faults were limited to the kept times.

A second reader, a model, ran 10 seeds with the first checks as a log. One had a hole below the oldest full backup, for 0.13 s, and none had one above it. The promise covers only the kept times, so the change stands. But nothing checked any more that such leftovers go away, so the test now waits for contiguous files once the faults have stopped.

It is not in the deterministic simulation. The commands block on threads, so that would need them rewritten as state machines. A seed therefore fixes the faults' distribution, but not the interleaving. Each rule also has a deterministic test and a mutation.
