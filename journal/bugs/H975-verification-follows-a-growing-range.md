# H975: a snapshot's verification never ends while rows are appended faster than it reads

**Found by** seed 17786 of the simulation, at 311584e7. **Open.** It was not shown on real processes, or with the default chunk size.

**Symptom.** A damaged replica got no snapshot for 425 s under load, so its shard stayed at two replicas. No commit was lost. Once the writes stop, the repair ends.

**Cause.** A replica with rows accepts a snapshot only after the sender has read its own without damage. `GroupVerification` opens a new view for each step, [so that it retains no file](../background-pacing.md), and therefore also reads the rows written since its start.
A feed's change rows are ordered by timestamp, so each new one lies ahead of the cursor. In the seed, a step read 256 bytes and took about 15 ms. The cursor stayed among the change rows for over 27,000 steps, and the rows ahead of it in that table grew from 197 to 6,027.
With the verification cut off after 300 steps, as an experiment, the snapshot ended and the seed passed every check. So the transfer itself, which reads a fixed view, is fast enough.

**How likely it is,** by the code only: a step reads 512 KiB by default, and the pacer permits at least 4 MiB/s and half of the node's write rate. So one shard's ordered rows must grow faster than that, or than a starved disk reads. Other rows that are ordered by time, such as garbage lists, could have the same effect.

**Why it is open.** It was found after the release's last product change. Each option changes the check that protects a replica's last copy:

| Option | Drawback |
|---|---|
| One view for the whole verification | It retains replaced files, which filled disks before |
| Stop after a number of bytes | The later tables would stay unverified |
| Record the last key of each ordered range at the start, and skip what follows it | Probably right, since rows written behind the cursor are unverified too. It needs a list of those ranges. Not tried |

**Test.** `GrowingVerificationTest`, an expected failure. With the verification cut off after 150 steps, its assertion holds.
