# H975: a snapshot's verification never ends while rows are appended faster than it reads

**Found by** seed 17786 of the simulation, at 311584e7. **Fixed.** It was not shown on real processes, or with the default chunk size.

**Symptom.** A damaged replica got no snapshot for 425 s under load, so its shard stayed at two replicas. No commit was lost. Once the writes stop, the repair ends.

**Cause.** A replica with rows accepts a snapshot only after the sender has read its own without damage. `GroupVerification` opens a new view for each step, [so that it retains no file](../background-pacing.md), and therefore also read the rows written since its start.
A feed's change rows are ordered by timestamp, so each new one lies ahead of the cursor. In the seed, a step read 256 bytes and took about 15 ms. The cursor stayed among the change rows for over 27,000 steps, and the rows ahead of it in that table grew from 197 to 6,027.
With the verification cut off after 300 steps, as an experiment, the snapshot ended and the seed passed every check. So the transfer itself, which reads a fixed view, is fast enough.

**How likely it was,** by the code only: a step reads 512 KiB by default, and the pacer permits at least 4 MiB/s and half of the node's write rate. So one shard's ordered rows had to grow faster than that, or than a starved disk reads.

**Fix.** The verification skips key ranges that it has found empty since its start (`EmptyKeyRanges`). No row of its start can lie in one, and a range retains no file. It finds them in two ways:

- Its first step adds the range after the last row of each metadata type that is ordered by time, and ranges after the newest ID of a final record.
- Each step ends with seeks at exponentially growing distances from the cursor. Those bound any other range, such as ascending items of a partition, or expiries with different lifetimes.

| Rejected | Why |
|---|---|
| One view for the whole verification | It retains replaced files, which filled disks before |
| Stop after a number of bytes | The later tables would stay unverified |
| Only the last key of each ordered range | Final records are ordered by time too, but IDs without a time follow the newest. The ranges of the data table are unknown |
| Only the seeks of each step | A range grows until the cursor reaches it, so each range multiplies the duration. Six ranges of 20 rows took over 20,000 steps |

**Cost.** More of the rows written during a verification stay unverified, as those behind the cursor always did. They are also missing from the size for which the receiver reserves space.
New versions of a key that the cursor has not reached are still read. That ends, but in the test it takes about 1,150 steps, and one view takes 426.

**Tests.** `GroupVerificationTest` checks that every old row is read, and has three mutations. `GrowingVerificationTest` was an expected failure. Seed 17786 passes at 311584e7 with the fix applied.
Its timeout rose from 2 to 15 simulated minutes, because no complete verification meets the old one: with one view, the node is ready after 177 s, and with the fix after 500 s. Most of that is the transfer in chunks of 256 bytes. Without the fix, the test still fails.
