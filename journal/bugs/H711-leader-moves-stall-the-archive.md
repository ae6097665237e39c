# H711: Moves of leaders can stall the archive for three seconds (open)

**Found by** a developer, a model, in [one run](../backup-at-the-peak.md#run-4) on 15 machines.

**Symptom.** While eight leaders changed within 8 s, the archive stayed at one timestamp for about 3 s, and the standby's lag reached 5.8 s. No save failed.

**Probable cause.** The backup's acknowledgments were answered in 0.1 s throughout, so some shard's resolved timestamp stood still. That means an unsettled intent. Resent calls rose from 22 to 150 a second, and a call to a leader on the same node is resent only after 3.2 s. Neither the intent nor the call was identified.

**Test.** None, since it was seen once and not reproduced.
