# H195: a full backup fails saves on nodes without a free core

Open.

**Symptom.** At 40,000 saves/s on three 6-core nodes, 18,167 saves failed late in a full backup of 72 s. None failed with 7 cores, on a quieter host. Each is [one run](../change-feed.md#at-the-peak-rate).

On 15 four-core machines at 40,000 saves/s, no save failed in ten partial full backups. On three such machines at up to 21,000 saves/s, a full backup raised the commit p99 by a factor of 1.3 to 3.8, and at their capacity 114,624 saves failed during one of two.

**Cause.** A page takes the background threads about 40 ms per MB, and they compete with the loops for cores. Pages wait only once a loop is congested.

**Tried.** Shards of different leaders are now copied at once, which helps large clusters. Refusing pages while the store's drain is behind gained nothing, and was reverted. [The runs](../backup-at-the-peak.md#the-full-backup) had no reserved cores, unlike the first symptom, so they do not rule that cause out there.

**Test.** None. Only `tools/benchmark/feeds --ram-disk` shows it, since it needs nodes whose cores are all busy.

The simulation does not. Six readers fetched pages of 256 KiB for 10 s from three nodes with CPU costs, at 30, 50, 70 and 90% of their capacity, in one run each. No save failed. Up to 70%, the commit p99 rose by about a tenth at most. At 90% it was already rising before the pages began. A simulated storage task takes no CPU time from a loop, so the cause is absent.
