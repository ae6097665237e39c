# What the checksums and the unambiguous requests cost

**Problem.** [Record headers](log-record-headers.md), [row checksums](row-checksums.md), [unambiguous requests](unambiguous-requests.md) and
[delete versions](delete-versions-and-abort-times.md) all touch the save path. The budget for them together was 2% of a save's CPU and 2% of its written bytes.

**Method.** `tools/benchmark/headline --users 400000 --warm-up-seconds 45 --phase-seconds 25 --no-kill --generator-option=--threads=4` on an idle 32-core machine,
in three runs that alternate between 0.7.0 (`fbb3d44e`) and `a2079f95`, which has those four designs and no optimization. The [recovery protocol](recovery-protocol.md) came later;
it adds 8 bytes to each call between shards, and no work per save. All six runs passed verification.

| Per save | 0.7.0 | `a2079f95` | Change of the mean |
|---|---|---|---:|
| CPU, µs | 304; 332; 306 | 312; 324; 337 | +3.3% |
| Written, KB | 12.2; 11.9; 10.7 | 11.0; 12.1; 11.9 | +0.7% |
| Sent between nodes, KB | 6.41; 6.68; 6.60 | 6.60; 6.65; 6.64 | +1.0% |
| Commit p99, ms | failed (void); 139; 234 | 238; 416; 979 | |
| Log sync p99, ms | 100; 78; 127 | 156; 220; 245 | |

**Result.** The bytes are within the budget. The CPU may be above it, but one version's runs differ by 9%, so three runs cannot tell 3% from 0.
Row checksums alone cost 1.7% in a benchmark of the store. All four designs stay, since each closes a loss or a wrong answer.

**What these runs cannot show.** The disk stalled in all six, and the p99 follows the sync's. It was worse in all three later runs, although they wrote no more;
the cause was not isolated. A stall also makes batches larger, which lowers both CPU and bytes per save, so a cost of a few percent needs a RAM disk to be seen.

**With all designs.** At `477ed50c`, `bin/cedartx demo` and 50 s of `cedarleaf` at 2,000 saves/s each ran through a SIGKILL and a restart of one of three nodes. No save failed, and both passed verification.
