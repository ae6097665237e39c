# An outside check of the guarantees

## Problem

The simulation and the fault harness share one client, one workload and one history checker, which were written together
with the server. A shared misunderstanding would pass both.

## Method

The promises were listed from the requirements and the manual, and became [guarantees.md](../docs/guarantees.md).
[`tools/promise-check`](../tools/promise-check/README.md) was written from the documents, by an author of none of the
product. It has its own HTTP client, partition proxies and checker.

- **Load:** saves, two edits from one version, concurrent duplicates, late resends, two bodies under one ID, status queries
  and aborts that race a commit, staged writers that stall, expire or leave, write skew, phantoms, changes of kind, and
  fresh, old and stale reads of up to 30 keys. Some requests have a 20 ms deadline or are abandoned after 10 ms.
- **Faults:** SIGKILL, SIGSTOP, an isolated leader that resumes, changing one-way partitions that deliver their data late,
  isolation of all nodes, a restart of all, a wiped disk, a rolled-back disk beside a lagging node, a backup with one node
  down, and a join followed by a decommission under partitions.
- **Check:** the commits are replayed in timestamp order. Every condition and read must match the model, and that order
  must agree with real time. Each ID has one outcome and one body, each conflict has a cause, nothing is served without a
  majority, and a restore holds exactly the data and commits up to its snapshot.

Inferring an order from dependency cycles was not built. Replies carry timestamps, and a claimed order that passes the
replay is itself the proof.

## Results

All runs are listed. They shared a 32-core machine with other work, at load averages from about 20 to 100.

| Server | Shards | Clients | Faults | Requests | Unanswered, 429 or 503 | Reads checked | Committed | Aborted | Violations |
|---|---|---|---|---|---|---|---|---|---|
| c9a7a83 | 60 | 32 | 10 | 62,178 | 11,600 | 6,109 | 4,771 | 5,624 | 0 |
| 9b43cbb | 60 | 32 | 18 | 90,202 | 24,212 | 6,737 | 5,081 | 9,437 | 0 |
| 9b43cbb | 3 | 32 | 18 | 81,860 | 21,963 | 6,064 | 4,782 | 8,436 | 0 |
| 9b43cbb | 12 | 64 | 18 | 107,001 | 31,398 | 7,359 | 5,022 | 12,023 | 0 |
| 61f9bac | 12 | 32 | 10 | 60,469 | 9,457 | 6,477 | 5,243 | 5,072 | 0 |

Requests include the final status queries, resends and inspections. For two minutes of the second run, `workload run`
also offered 2,000 `viral` saves/s. Of those, 184,214 committed and 61,964 failed, mostly as refusals, and its own
verification passed.

`curl-check` passed its 75 requests at c9a7a83. During the 10 s stall, reads took at most 28 ms and other edits 72 ms.
All 17 invalid requests were refused with the field, limit or position; the 15 with an invalid body left no record.

## The checker can fail

Each run also corrupts its own history in nine ways, and all nine were detected every time. Three servers were built with
a patch from `tools/mutations`, and each failed in its first run:

| Removed rule | Violations |
|---|---|
| `raft-recovering-state` | 509 wrong records, 137 answers without a majority, 63 real-time inversions, 33 changed outcomes, 10 stale conditions accepted |
| `transaction-read-floor` | 14 wrong records, 2 false conflicts |
| `transaction-compatibility` | 2 writes of the wrong kind |

## Not covered

Power loss and `fsync`, clock jumps, damaged blocks, TLS, gRPC, retention, overflow, large values, and latency. One Python
process sends a few hundred requests a second, so rare races are left to the simulation. A conflict counts as justified by
any violating commit sent before its reply; for the condition `absent`, that commit may since have been deleted.

## Review of changed tests

| Change | As strict as before? |
|---|---|
| The checker's overflow rule (10652ae) | Yes, for a changed specification. It now accepts `+6, -6` on a full counter, and rejects adds whose own sum overflows although the counter would not. It matches the server, demands one verdict in each case, and admits no counter outside 64 bits. The newly rejected case and the aborts had no test; two were added |
| `TimestampTest#readSeesCommitsThatExhaustedOffsetsOfOneTimestamp` (da38b4f) | Yes. Only the load grew. Both assertions are unchanged, one of them that the overflow happened, and the test still catches `transaction-offset-overflow` |
| The kill in the `stranded-intents` scenario (d71da87) | The limit is stricter: the same 2 s now include the elections. The fault is easier: the first request to a new leader is no longer lost. That loss had exposed a defect, which the same commit fixed; only the simulated `StrandedIntentsTest` still injects it |
| `PeerProxiesTest` (3281c62) | Yes. The proxy now relays frames, so the test sends a frame instead of a byte. It asserts the same stall and delivery, on all five bytes |

## Repeat after the last changes

`run.py` and `curl-check` were run again from a fresh clone at `ae9b0c6`, which has the last change to the server. The fault
run had 5,260 commits, 5,520 aborts and no violation, and all 75 curl requests passed.

## Repeat after relays, pacing, blob files and counter history

The tool could not reach these mechanisms: it had three nodes, 36-byte values and a few hundred requests a second. It now has:

- Any node count up to 31, `--max-frame-rate` and `--seed`. Proxies and clients run in processes of their own.
- Values of 50 to 70,000 bytes, among them 255, 256 and 257, which are compared byte for byte.
- Two hot counters, one of which is also deleted and overwritten. They are read alone, with values of their shard and by
  scans, at fresh snapshots, at old ones, and at or just below commit timestamps.
- Two more faults, a split of the cluster and a pause of a third of the nodes while another third is killed. The rolled-back
  disk is now one of the oracle's, so that no commit or fresh read may succeed at any cluster size.
- Two more corruptions: a hot counter that is off by one, and one changed byte in a blob.

All runs at `2fd7ed1` are listed. Each had 12 faults. Seeds 2 and 3 shared 16 cores, at load averages above 60.

| Seed | Nodes | Shards | `--max-frame-rate` | Reads checked | Committed | Aborted | Violations |
|---|---|---|---|---|---|---|---|
| 1 | 3 | 60 | default | 40,507 | 52,678 | 17,446 | 0 |
| 2 | 15 | 20 | default | 21,386 | 26,794 | 16,074 | 0 |
| 3 | 3 | 12 | 500 | 12,373 | 16,012 | 14,538 | 0 |

Each run detected all 11 corruptions.

`curl-check`, `cedartx faults`, the six scenarios and the four drills each passed their first run. Three results were worse
than before:

| Run | Result | Diagnosis |
|---|---|---|
| `overload` | Capacity 5,817/s, from 21,100 to 23,900/s; goodput 10,408/s | The closed loop resends a refused save at once, and had up to 445,000 failures a second. The open loop then reached 12,088/s, so the run offered about 1.4 times the capacity instead of 3. Why the cluster is slower was not isolated |
| `contention` | One client 79/s, from 207 to 263/s | On a busy machine, `0275f92` gave 163/s and `2fd7ed1` then 37/s, one run each under unequal load. This suggests a higher latency of consecutive writes to one key; the cause was not isolated |
| `drill rebuild` | Worst second 41% of the offered load, from 77% | No client error. It overlapped with other load |

After two later liveness fixes, seed 4 on three nodes at `e44edf2` also had no violation, and detected all 11 corruptions. On a quiet
machine, one contending client reached 150/s at that commit and 139/s at `0275f92`, and 500 clients 138/s and 127/s, one run each.
[overload.md](overload.md) has the repeat of that scenario.

Large values are now covered. Still unchecked by this tool: whether `WRONG_KIND` and `SNAPSHOT_EXPIRED` have a cause, and the
Java client's failover, which only `cedartx faults` exercises.

## Repeat after repair, twins, demotion and the rebuilt data path

The promises were listed again from the manual, and the tool was extended to those that it could not reach.

| Promise | Added |
|---|---|
| Of two processes with one node ID, one counts | A twin from an empty or cloned disk, started before or after a split that gives each process half of the other nodes. Clients reach both |
| A restart during an outage needs no operator | One node is dead for 30 s, and another is then restarted or wiped. Every key must be readable, and a commit of 24 notes must succeed |
| Damage is repaired or refused | Random byte flips in one node's log, blob, index and SST files. Flips in the live values of three shards, each on another node, and then a restart of all nodes |
| Reads need no leadership confirmation | Clients that read each commit at once on three nodes, fresh or at its timestamp, and pauses of about one election timeout |
| Values in log segments survive | 90 rarely written values of up to 1.2 MB |
| Staged conditions outlive their snapshot | Stalls of 75 s, half of them with a put and a delete that must cause a conflict |
| Unissued snapshots and foreign cursors are refused | Reads up to 2^40 above a known snapshot must be refused or exact. `curl-check` sends two foreign cursors |

A node that exits by itself now fails the run, unless it is a superseded twin or was decommissioned.

All runs are listed. Seeds 1 and 2 preceded the last changes to the data path. Load averages were 40 to 100.

| Seed | Server | Nodes | Shards | Faults | Reads checked | Committed | Aborted | Violations |
|---|---|---|---|---|---|---|---|---|
| 1 | 9a66d0c | 3 | 12 | 18 | 64,660 | 69,052 | 45,852 | 0 |
| 2 | 670a5ad | 5 | 20 | 18 | 74,766 | 79,329 | 39,461 | 0 |
| 3 | 3d08dcd | 3 | 60 | 18 | 69,402 | 75,489 | 41,487 | 0 |
| 4 | 3d08dcd | 5 | 20 | 18 | 83,848 | 89,273 | 39,880 | 0 |
| 5 | 3d08dcd | 3 | 3 | 15 | 30,799 | 32,036 | 38,593 | 0 wrong answers, **1 stall** |
| 6 | 3d08dcd | 7 | 12 | 18 | 66,259 | 69,701 | 41,824 | 0 |
| 5 | 5ed6d9a | 3 | 3 | 8 | 59,882 | 63,456 | 30,465 | 0 |

Each history check detected all 12 corruptions. Two runs at 3d08dcd also had gRPC load, which passed its own verification: seed 3 the
`random` profile of release 0.1.0 for 200 s (34,638 commits, 78,659 reads), and seed 5 2,000 `viral` saves/s for 220 s
(378,569 commits; 61,533 failed, mostly as refusals).

At 3d08dcd, `curl-check` passed its 79 requests. Release 0.1.0's TypeScript client passed its own 17 tests against those
nodes, and its Java client the `random` and `cedarleaf` profiles.

Two servers with a removed rule each failed their first run, of five faults:

| Removed rule | Violations |
|---|---|
| `transaction-watermark-oldest-intent` | 1,023 wrong records, 1 stale condition accepted |
| `index-late-add` | 1 wrong record |

### The stall: demotion counted ticks, not time

In seed 5, a node restarted 30 s after another had died, and two shards then refused service for the 60 s that the tool
waits. The promised limit is 25 s. The cluster was afterward started from the same disks. It healed once the dead node ran,
and the history was completed and checked there, without the restore.

There were two guesses: an election had restarted the timer, or the timer was slow. The surviving node's log excluded the
first. One shard kept its term throughout, and its retire entry was the log's last record, 30 s after the kill. Both stalled
shards were on one loop; the other loop's groups had demoted just in time. The 25 s were 2,500 ticks, and a loop that runs
late skips ticks. Pausing both survivors for 60 ms of every 200 ms reproduced it without load: 0 of 6 shards served.

Since 5ed6d9a, skipped ticks count toward the demotion of a voter that is already unresponsive. The same reproduction then
left 6 of 6 shards serving. Seed 5 was repeated with the `viral` load, but with only 8 of the faults, this one among them.
The machine was less loaded, so the reproduction is the evidence for the fix, and that run is not.

Still not covered: power loss, clock jumps, founding without `node init`, damage to the manifest or to several replicas of
one shard, full disks, and rates at which pooled buffers run out.

## Repeat for release 0.3.0

The promises were listed again from the requirements, the manual and the changelog. These were new, and visible to a client:

| Promise | Added |
|---|---|
| A staging request applies whole or not at all | Two to four handlers stage overlapping indexes, with equal, different or expired steps, while another inspects or commits. Each inspection must be a union of whole requests that were not refused, and must hold every acknowledged one, as must the commit |
| `resume` works during a commit | An inspection is never refused with `STEP_MISSING` |
| Snapshots and staged steps last their lifetime | Twelve pauses of the oracle's leader, and clients that poll both across the 60th second. Every `SNAPSHOT_EXPIRED` and `TIMED_OUT` in the history must come late enough |
| A lost blob file is repaired for every group | All blob files of one node after another are deleted, truncated, or unlinked while it runs. The next turn starts once `status` shows every replica as healthy. 300 values that were written only once must then be intact |
| One cut link demotes no voter | A link of the oracle's leader is cut for 32 s, and that node is then stopped. Every key must be served |

One promise of 0.2.0 was withdrawn: a group with a demoted replica that is down no longer recovers unaided from a wiped disk.
`restart_during_outage` chose between a restart and a wipe, and required service after both. It now always restarts. The new
`wipe_during_outage` requires that nothing is served until the demoted node returns, where the two are among three oracle voters, and service afterward.

### The additions can fail

| Server | Fault | Result |
|---|---|---|
| 0.2.0 | Cut link | No read for the 60 s that the tool waits |
| 0.2.0 | Deleted blob files | Not ready for 120 s after the third node's turn |
| 0.2.0 | Oracle failovers | 279 refusals of live snapshots, up to 11.4 s early |
| Without `transaction-stage-overlap` | The first seconds of a run | 3 inspections of mixed requests and 4 losses of acknowledged steps, before two nodes crashed |

A first run of the failovers on 0.2.0 gave no result: one node shut down cleanly on a signal of unknown origin. Truncated and unlinked
files were not tried on 0.2.0. The checker also detects five more corruptions of its own history, 17 in all.

### Results

| Seed | Server | Nodes | Shards | Faults | Reads checked | Committed | Aborted | Staging requests | Violations |
|---|---|---|---|---|---|---|---|---|---|
| 1 | fd5335c | 3 | 6 | 3 | 23,754 | 13,829 | 5,248 | 8,029 | 0 |
| 1 | fd5335c | 3 | 6 | 3 | 88,532 | 49,734 | 7,506 | 18,176 | 0 |
| 2 | 66f66e2 | 5 | 10 | 24 | 280,865 | 193,349 | 30,546 | 44,918 | 0 |
| 1 | **6000309** | 3 | 60 | 24 | 365,789 | 395,568 | 106,506 | 32,424 | 0 |

The first two were development runs of the new faults, and only the first ran its corruptions. The third detected all 17.
The last is the one run after the last changes; its corruptions had not finished when this was recorded. Its earliest expiry
came 2.3 s after a snapshot's 60 s, and 2.0 s after a staged step's lifetime. `curl-check` passed its 79 requests at that commit.
Later commits, among them changes to the freeing of files and to the log's share of the disk, were not checked.

### Released clients, and a defect that they found

| Client of | Test | At fd5335c | At 6000309 |
|---|---|---|---|
| 0.1.0 and 0.2.0, Java | The example, and 15 s each of the `random` and `cedarleaf` profiles | Passed | Passed |
| 0.1.0, TypeScript | Its own client tests, with TLS | 17 of 17 | **16 of 17** |
| 0.2.0, TypeScript | The same | 25 of 25 | **24 of 25** |

At 6000309, a large result over HTTP/1.1 with TLS ended after its headers. With curl, a scan of 40 kB passed, and all nine of 133 kB or
more failed; all passed over HTTP/2. The node logged `IllegalReferenceCountException` where Armeria splits the body, which
`HttpResponses.createLargeResult` builds in a composite buffer. `run.py` and `curl-check` use no TLS, and so could not see it.

Still not covered: TLS under faults, the memory budget, `trust-disk`, replicas without a majority, a founder's list of peers, snapshots
of a restored cluster's source, and the items of the previous section.

### After the last fixes

At 3fd5ac4, which has the last change to the server, `run.py --nodes 3 --shards 10 --clients 4 --seed 3` found no violation in 379,513 commits under 24 faults,
and detected its own corruptions. Both releases' Java clients pass there, and so do their TypeScript clients, 17 of 17 and 25 of 25.

## Release 0.4.0

`run.py --nodes 3 --shards 10 --clients 4` at 4679c1e7 found no violation, and detected every corruption. Three later fixes were not in it: one of leader placement, and two of repair.
A first start of that run ended after a minute, because one node received a SIGTERM that the check had not sent. Other programs ran on the machine, and the sender was not identified.
