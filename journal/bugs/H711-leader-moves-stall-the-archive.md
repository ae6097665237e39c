# H711: Moves of leaders can stall the archive for three seconds (open)

**Found by** a developer, a model, in [one run](../backup-at-the-peak.md#run-4) on 15 machines.

**Symptom.** While eight leaders changed within 8 s, the archive stayed at one timestamp for about 3 s, and the standby's lag reached 5.8 s. No save failed.

**Probable cause.** The backup's acknowledgments were answered in 0.1 s throughout, so some shard's resolved timestamp stood still. That means an unsettled intent. Resent calls rose from 22 to 150 a second, and a call to a leader on the same node is resent only after 3.2 s. Neither the intent nor the call was identified.

**Test.** None, since it was seen once and not reproduced.

The simulation did not show it. Three nodes with CPU costs led 12 shards, and a feed with 12 parts was read while 83 to 91 leaderships started in each of four runs, nearly all from transfers within 30 s. On fast nodes at 10% of their capacity, the lag stayed under 0.3 s. On slow ones at 30 and 50%, it stayed under 2.5 s. At 60% it grew steadily and reads timed out, which looks like [an overload](H196-overloaded-primary-widens-the-standby-lag.md) and not like one stall.
