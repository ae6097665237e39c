# Review of feeds, archives and the new steps

## Problem

Change feeds, continuous backups, range deletions, trims, expiry and watches were written at the same time, and each had only its author's tests. This review looked for lost data and wrong answers where they combine.

## Method

Five HTTP writers ran for about 75 s on three real nodes with 4 shards. They sent 3,185 random transactions over 108 keys, of which 2,809 committed. The transactions had every writing step, often several on one key, and a quarter were staged. One node and the backup, twice, were killed with SIGKILL. The reference was a read of all keys about every 0.7 s, with values, versions, log positions and `expires_at`. So the review compares feeds and archives with reads, and does not check the reads themselves. Each case ran once, and the scripts were not kept.

| Test | Result |
|---|---|
| Replay of a feed, and of two feeds with snapshots that were created under load, one with 3 parts | Equal at all 222 comparisons, apart from the wrong version below |
| Two of them again, after the snapshot lifetime and a node's restart | The same transactions and records |
| Two watches, against a scan at each reply's snapshot | Equal in all 654 replies |
| `export --at` at 16 times, from two full backups | Equal |
| `restore --at` into 3 shards | Equal, apart from values whose TTL had passed |
| Resending 1,938 committed and 258 aborted IDs after it | The first timestamp or reason each time, and no write |
| A range deletion of 60,000 keys with later writes into it, a trimmed log of 8,000 entries, two 8 MiB values, and deltas whose sum overflows | `export --at`, `restore --at` and a full restore equal a live export. A feed that was created while the range was pending had the right snapshot |
| Resending a check, an empty trim, a status query's abort and a staged commit after a restore | The first outcome. One that was only staged at that time gets `STEP_MISSING` |
| The source's `changed_since` on a restored cluster | `lists_all_keys`, with content |
| A continuous backup of the new cluster that runs during its restore | It records a gap, and writes a full backup |
| Two backups on one archive, whose feed is deleted | Both record the gap and continue. `--verify` passes |
| A feed beyond its maximum lag | `FEED_EXPIRED` |
| `--at` with three offsets, a local zone, and both ends of the interval | Accepted, at the right time. Times outside the interval and Unix seconds are refused |
| A change file that is missing, empty, truncated, altered or replaced; a page file that is altered or missing | `export` and `--verify` fail with the file's name, and export nothing |

## A wrong version

When a log spanned pages of a feed's snapshot, each later record had the timestamp of its own newest entry as its version. A consumer that stored each record's version ended with a stale one, and a condition with it would conflict. Restores were right, since they use the newest part. The history checker missed it, because it also takes the first part's version. `PageReader` now seeks the version for each part, which costs one seek per log. `FeedTest.everySnapshotRecordOfLogHasItsVersion` fails without that.

## Missing files and two histories

Names alone cannot show that the *newest* files are gone, nor tell a lost manifest from a killed full backup. `archive.json` now names the newest change file, and each complete full backup has a mark outside its directory. Both are written after what they describe, so a crash can only make them understate. A separate file for the newest name would itself have been lost with the newest files.

If all disks return to old copies, the feed still exists, and the backup continued from the archive's end. The archive then had commits that the cluster had lost, followed by the cluster's new ones.

| Option | Verdict |
|---|---|
| Compare the acknowledged position with the archive's end at each start | Misses a backup that only waits through the restart. The position also trails by one file, which disks that ignore `fsync` can lose |
| Read the last file's range again, and compare | The cluster may have released it |
| **Store a resolved timestamp in each shard's log before reading up to it, and expect it after the reads** | Chosen. Any copy with that entry has every change of the file. It costs one more log entry per shard and file |

`ContinuousBackupTest.recordsAGapWhenAllDisksReturnToOldCopies` covers a running and a stopped backup on a real node.

## Smaller findings

| Finding | Resolution |
|---|---|
| A killed full backup kept its files for about `--keep`, so repeated kills could fill the target | A running full backup renews a lease file, and any backup process deletes those without a renewal for 3 minutes. Deleting all older incomplete ones would let two processes destroy each other's for ever |
| A full backup that completed between an interrupted restore and its rerun made the rerun select that one, and be refused | The rerun looks for the manifest that the shards' state names |
| A damaged full backup blocked its times, although an older one could restore them | It is still refused, since the damage must be noticed, but the error says which directory to move away |
| An abort from a change file has its status and reason, but no conflicts or message | Kept, and documented. Those name keys, and a cluster erases them after an hour |

## Later runs

Each ran once, on three real nodes, on a 32-core machine with a load average of 60 to 130.

| Run | Result |
|---|---|
| `cedartx faults --duration 3m --rate 300 --shards 12 --seed 3`, whose checker verifies a feed with restarting consumers | All 11 kinds of fault, 14 faults. The history of 251,038 calls and 58,375 commits was valid |
| `ContinuousBackupTest` with `-Dbackup.restoreCount=20 -Dbackup.killCount=6` | All 20 random times were restored into clusters and equaled the history, and no resent ID applied twice |
| A feed without a consumer and with a maximum lag of 24 h, on 512 MiB tmpfs disks, under 1,500 saves/s for 420 s | The disks grew to about 390 MiB, the feed expired after about 170 s, and they fell to 250 MiB. Of 632,504 saves the cluster refused or aborted none. The generator dropped 364 in its first second, for lack of idle users. A value that was deleted at the start was in no file at the end |
| Two values that are damaged on all replicas, and given up (`LostValueTest.feedsMarkLostValues`) | The feed stays active, and marks both with `value_lost`. A new feed's snapshot names their keys |

## Not tested

The Java and TypeScript feed clients, the PostgreSQL example, and a recovery that loses commits. The rights of tokens were only compared with `Permission`, which matches the documentation.
