# H196: an overloaded primary widens a standby's lag

Open.

**Symptom.** After the kill of an overloaded primary, the standby lacked 9.1 s of commits, against a goal of 5 s. The [other runs](../../docs/standby.md#measurements) lacked 3 s at most. Every transaction on the standby was whole.

**Cause.** The pages of a feed, and so of the continuous backup, yield to commits. Nothing slows the commits when the archive falls behind.

At 40,000 saves/s on 15 machines, which is no overload, the standby was 7 to 9 s behind as well. That part is [fixed](../backup-at-the-peak.md): its median lag is 1.7 s. An overloaded primary was not measured again. Its loops now give pages [at least 2 MB/s each](../../docs/flow-control.md#pages-of-feeds-and-backups), which is less than they write.

**Options.** A limit on the lag that refuses saves would bound the loss, but a dead backup must fail no save. A share of each loop that is reserved for pages would lower the capacity. Neither was built.

**Test.** `FeedLagTest#readersKeepUpWithTheCommitsOfAnOverloadedCluster` is an expected failure. It reads a feed with one part for each shard, as a continuous backup does, but writes no archive. After 20 s at 1.5 times the capacity, the slowest part was 15 to 18 s behind on five seeds, and some reads timed out. At 60% of the capacity, it was 0.8 to 3.1 s behind. On real processes, only `tools/benchmark/feeds --standby` on a busy machine showed the bug.
