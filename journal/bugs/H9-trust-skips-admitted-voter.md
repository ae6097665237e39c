# H9: a group stayed without a leader although both running voters were trusted

**Found by** the simulation, at seed 76632 of release 0.4.0.

**How it showed.** One voter was gone, one had an erased store, and one was recovering. The operator trusted the disks every 3 s, and the run timed out.

**Cause.** An all-voter election had been won, and its membership had reached only the winner when a voter was destroyed. That membership needs all voters, or a majority
of trusted ones. The third voter had never restarted and lacked the entry, so it was still admitted, and `trust-disk` skips an admitted replica.

The erased store was a wrong guess: a script with an interrupted snapshot install recovered. So did one in which all three had restarted. Printing the voter states of the seed showed the cause.

**Fix.** A vote request says that its membership requires all voters. A voter with an older log then becomes recovering, as it would with that entry, and can be trusted.

Seed 84300 once timed out too. It passes at 0.4.0, and its cause stays unknown.

**Test.** `InterruptedElectionTest`; patch `raft-all-voter-revokes-admission`.

**Cost.** One field in the protocol between nodes.
