# When a disk gives up history

**Problem.** A feed expired once it was 60 s behind and a disk had less than two reserves free ([H332](bugs/H332-lagging-feed-fills-disk.md)). That had three faults:

- The margin was in bytes. On 8 GiB at the peak it lasted 35 s, and a starved node needed about 57 s to free space.
- Every feed that lagged by over 60 s expired at the same moment, though the oldest one alone held the space.
- A backup's pin never expired for lack of space.

**Measured.** In the [runs on six servers](background-pacing.md), the free space of healthy hosts fell by another 0.3 GiB after an expiry, and rose again only after 35 to 45 s. Space returns in three steps: rows are deleted, the live blobs of a file are copied, and a flush deletes the file.
Without any feed, those disks settle at 2.2 to 2.6 GiB free, because the blob collector keeps as much garbage as free space. That is 60 to 80 s of writes above the reserve.

## The rule

Each voter reports the *remaining time*: its space above the reserve, divided by its write rate of the last 10 s or so. Below a minute, a shard retains the snapshot lifetime plus that time, for feeds and pins alike (`RetentionLimit`).

| Option | Verdict |
|---|---|
| A larger margin in reserves | Wrong for another write rate or disk |
| Below a minute, expire everything that is over 60 s old | A small disk is near that minute all the time, and a full backup at the peak took 50 to 120 s where it ended at all. It would rarely have ended |
| Extrapolate the fall of the free space | It is a sawtooth of flushes and compactions, and its slope is near zero until the collector runs out of garbage |
| Count collectable garbage as free | It is free only for a node that has time to copy, and the starved one had none |
| **A holder may exceed the lifetime by the remaining time** | Chosen. A dead feed goes at a minute, a pin of 95 s only at 35 s, and a healthy feed never |

**The second feed.** After an expiry the remaining time still falls for a while, which would expire the next oldest feed. But garbage is collected in the order of its timestamps, so that feed costs nothing until the collection reaches it. It is spared until then, or until under 15 s remain.
The leader judges that by its own collection, which may be ahead of a follower's.

**An idle disk** counts as writing one reserve a minute, so it keeps the old threshold of two reserves.

**Compatibility.** `ReplicaReport.remaining_disk_seconds` is new, and release 0.8.0 ignores it. The old flag is set whenever under a minute remains, so an old leader applies its old rule somewhat earlier, and a new leader takes an old voter's flag for 0 s. A pin is released with the command that its backup would send.
