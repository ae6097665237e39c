# Review of the replaced fault tests

The work on lost commits (4b2d922..c14d96f) changed or deleted tests that described the old behaviour. A reviewer who
wrote none of it compared each with its predecessor: does every fault still occur, and does every wrong result still fail?

## Weaker, and restored

| Test | What was lost | Now |
|---|---|---|
| Simulation: all nodes become ready under load | The load stopped for a demoted voter | The load continues. The system was at fault ([simulation-coverage.md](simulation-coverage.md)) |
| Simulation: a restart during an outage | It came after 38 s, and not 30 s | 30 s. The system was at fault |
| Simulation: the operator after a destruction | It accepted data loss, although no data was lost | It does not. The system was at fault |
| Raft simulation | Only 29% of the seeds trusted a disk, and only half lost two of five disks | Each seed also runs without twins, demotions and lost marks |
| `DamagedBlockTest` | Damage to an SST block of a real process, and reads from the repaired replica | Both are back |
| `DamagedBlockTest`: the space of a repair | An earlier assertion failed first at 4b2d922 | A test of its own. At 4b2d922 the blob files grow to 1,866,833 bytes; the limit is 1,464,987 |
| `MovePlannerTest` | The size of the metadata group after moves | Three or five |
| `raft-earlier-start-acknowledgment` | The patch. Its test passed without the rule, because the earlier process was already retired | Restored, with a test in which no retirement can commit |

## As strict

| Test | Change | Why it is as strict |
|---|---|---|
| `RecoveryTest#ignoresTheRecoveryPointOfAnEarlierStart`, `raft-earlier-start-recovery-point` | Deleted with the recovery point | `#ignoresTheAdmissionOfAnEarlierStart` and its patch check the same for the admit entry |
| `#ignoresTermsReportedToAnEarlierStart`, `#learnsTheTermOfEveryVoterBeforeItRecovers`, and their patches | Deleted with the term query | They guarded against a forgotten vote. That vote now belongs to a retired process: `raft-retire-before-admit` and the one-leader-per-term check |
| `raft-recovery-entry-is-new`, `-is-committed` | Deleted with the recovery entry | Their test remains, and a patch for the membership rule names it |
| `stepsDownIfTheMajorityDependsOnVotersThatCannotRecover` | The second voter stops before the restart | The old order no longer stalls, which a new test requires. The step-down is still required |
| `SafetyChecker` | "No recovered node is below a term that it acknowledged" became "no quorum of named processes remains in a deposed term" | The second is what reads and ticks need, and also holds for twins. It is checked once per tick, and not after every turn |
| `WriteAheadLogTest` | Damage is reported per group, and no longer throws | It flips every byte, not every eighth, includes the last frame, and requires a report exactly when entries are missing |
| `BlobStoreTest#reportsDamagedAndMissingFiles` | Collection reports the group, and no longer throws | It also requires that the file stays. Reads must still fail |
| `OperatorTest` | A sector is zeroed, where a bit was flipped. A sole damaged replica starts | That bit is now corrected. The replica must refuse reads, say why, and keep its files |
| `DataDirectoryTest` | Both metadata copies are damaged. The quarantine test is deleted | Damaged metadata is never returned. There is no quarantine |
| `DamagedLogTest` | The joined node runs during the restarts | The same refusal is required, now with a peer present |
| `PlacementTest`, `MovePlannerTest` | Five metadata voters | Shards keep their exact counts, and no zone may hold a metadata majority |
| `NoMajorityScenario`, `roll_back_disk` | Any number of oracle voters | The same faults for three. With five, the rolled-back and lagging replicas are still a majority |
| `FakeCluster`, `ImportExportTest` | The seed endpoint reports its cluster ID; `--yes` | No assertion changed |
| Simulation: `isConverged` | Moved to `ReplicaChecker` | It also compares digests |

`ByteFlipTest` reached 16 of its 17 required repairs with three damaged nodes, because timing decides which groups a
file holds. It now runs further seeds of the kind that is short, up to four times as many. Every seed must still pass.

# Review of the tests that the new data path changed

Another reviewer asked the same of the changes after c14d96f. To find filters that stopped matching when messages
became SBE, every message filter and held load of the transaction tests counted its matches once. Of 117, four matched
nothing, and all four check that something does not happen. The filters of the other modules were only read.

## Weaker, and restored

| Test | What was lost | Now |
|---|---|---|
| All transaction scenarios | A cache of four keys made them load from the store. The record index holds all their keys | `IndexMissTest` repeats six classes and clears the index after every action. A leader that ignores a loaded head fails nine tests, and not two. With no index at all, only the test of the index failed, so the gap hid no defect |
| `ValidationTest#writeAppliedDuringLoadOfKeyIsSeen` | Deleted. Its successor in `MemoryStoreTest` covers the store, but not the leader | Restored |
| `RequestStreamTest` | No response was pending when the input ended, so a stream that closed early passed | `#sendsPendingResponseAfterInputHasEnded`, the only test of the class that fails without the rule |

## Weaker, and not restored

The simulation's fault for one kind of message draws from about 24 kinds, and not 12, because replies now count. Its
fault for resolutions no longer includes aborts, which became `drop_intents`. Every kind is still drawn, but less often.
Other weights would change the faults of the existing seeds.

`MembershipFaults.isLostNewReplica` lets the simulated operator accept data loss again, for a lost replica that an
unfinished move added to a leaderless group with a destroyed node. Seed 94216 fails without it, also without the rule of
`raft-added-empty`. The history check is unchanged, so a lost commit still fails. But the simulation no longer requires
that plain `trust-disk` recovers such a group. The predicate does not check that the replica was empty at a start, and
the acceptance applies to every group of its node.

## As strict

"Patch" means that the reviewer applied the test's rule-removal patch and saw the test fail.

| Test | Change | Why it is as strict |
|---|---|---|
| `deposedParticipantDoesNotAcknowledgeResolution`, `resolutionIsAcknowledgedOnlyOnceApplied` | Deleted with the acknowledgment | `WatermarkTest#deposedParticipantDoesNotReportUnseenIntentResolved` and `#proposedResolutionDoesNotAdvanceWatermark` have the same faults and final read. Patches |
| `deposedParticipantDoesNotReadPastIntentReportedDead` | It waits for a watermark | It still requires the dead answer and the right read. Patch |
| `readWaitsForProposedIntent` | Renamed to `proposedIntentCommitsAboveRead` | The same body. Patch |
| `settleRequestsDoNotGrowWithReaders` | The intents are 10 ms older | Still exactly one request for 100 readers |
| `StrandedIntentsTest` and its scenario | They also drop `drop_intents` | The same messages as before, and the same intent counts |
| `ReplicationTest`, `TwinTest` | Three forged messages are SBE | The same fields. Patches |
| `BatchingTest` | A burst of two rounds, and not four | Still exact counts and timers. A new test covers the lone client |
| `ArchitectureTest` | It allows `ByteBuf` and its allocator | Neither gives access to a thread, a clock or a socket |
| `StagedConditionTest` | It builds its format 1 entries | The same commands and assertions |
| `HotKeySamplerTest` | Conflicts arrive by a second call | The same assertions |
| `HeadTableTest` | Deleted with the table | `RecordIndexTest` compares its successor with a model, with evictions |
| `ByteFlip`, `AffectedGroups` | Index files, and blob files that are log segments | An index file may cost no group. A segment may cost the log's groups only while it has the log's name too |
| `NodeFiles.damageText` | It damages every occurrence | More damage. It still fails if it finds none |
| `FileScrubberTest` | It reopens the store, and damages the table at 0.3 of its length | The same group must be reported |
| `WriteAheadLogTest` | It does not count the newest-segment mark | The same bound on segments. A crash must now also report no problem |

# Review of the changes after release 0.2.0

A third reviewer compared the tests, checkers and rule-removal patches with those of fa1cb96, and read the new code for lost
commits, wrong answers and released data that no longer opens. The code was read, not run under new faults.

## Weaker, and restored

| Test | What was lost | Now |
|---|---|---|
| `StagingTest#commitWithoutStagedIntentIsRefused` | Its commit raced a real staging request. It now builds a state of the earlier release | `AtomicStagingTest#commitCannotReferToStepsOfUnfinishedRequest`, in which the shard even has the intent |
| `StagedConditionTest#conditionThatHorizonOvertakesDoesNotRegister` | It required an abort, and then only the text of a refusal | It requires the code, and that the step cannot be committed |
| `repair-trust-needs-acceptance` | The patch covered lost and damaged replicas, and then only lost ones | `repair-trust-damaged` and `repair-trust-inconsistent` |

`StagingLimitTest` and `TrustDiskCommandTest` cover two refusals and a warning that had no test. They found no defect.

## Weaker, because the promise changed

| Test | Change |
|---|---|
| `DemotionTest` | A wiped disk while a voter is demoted no longer recovers by itself. A new test requires the wait, and the recovery once that voter returns |
| Simulation: lost disks | After a long fault, in up to a fifth of the seeds, five voters lose one disk at a time and not two. No copy of a disk starts between a trust and the recovery of all replicas. Both are the documented bounds |
| `StagingTest`: lifetimes | An abort may come 2 s and 1% later. In return the transaction must stay open for that long |
| `WriteAheadLogTest`: erasure | Spare files are deleted within 60 idle seconds, and not by the second expiry |
| `StrandedIntentsTest` | The latest expiry has the same margin |
| `ByteFlipTest`, `DamagedBlockTest` | Unchanged, but a running node now answers most reads from its value cache, so the scrubber finds more of the damage. The stored replicas are still verified |
| `BlobStoreTest` | The store now refers to the log while space is low, so that assertion is inverted |

## As strict

| Test | Why |
|---|---|
| `TimestampTest` | Ticks may gain 1%, not 10% |
| `AbortDetailsTest` | One more request in the setup. No assertion changed |
| `ReplicaComparisonTest` | A quarantined group has no serving leader, so two steps no longer wait for one. `orElse(0)` still fails without a leader |
| `TransactionTest` | A staging request cannot be interrupted any more. The gap that it left is still refused |
| `StagedSteps` | Each earlier check runs for every step of a request. Atomicity is new |
| Simulation: membership and disk faults | The operator no longer accepts data loss for a new replica. Two kinds of fault were added, which makes each other kind rarer |
| Raft simulation | The two earlier variants keep their faults; a third was added |
| Seed 64,792 | New faults change its trace. `DataLossTest` scripts the same case, and has a patch |
| `LogLimitTest`, `FileScrubberTest`, `WriteAheadLogTest` | A scan bypasses the value cache, and the log's size replaces that of its padded files. The same assertions |
| `BatchingTest`, the simulation's intervals | The intervals of turns and syncs left the product |
| `HttpRefusalTest` | The limit on bodies became the node's budget. It must also return to zero |

## Defects

A rewrite of log entries that is abandoned, because the entries changed, leaves its copies in the log. If damage then took exactly the
first step of the next rewrite, recovery joined the stale copies to the rest, and the next append of the same term cleared the report of
the gap. The replica held entries that a leader had replaced. A gap now discards unfinished copies (`LogIndexTest`, which failed before).

| Defect | Fix | Test that failed before |
|---|---|---|
| Freeing files in steps truncates a file whose link count is one. If a blob file's name had been deleted, the log erased blobs that the collector could still have copied | Only a segment's last owner frees its content | `SegmentAllocationTest#keepsTheContentOfASharedSegmentWhoseLinkWasDeleted` |
| RocksDB's `*.trash` files of a replaced first generation kept deleted values for good | They count as database files | `RepairErasureTest#repairDeletesTheFilesThatRocksDbHadYetToFree` |
| A torn frame of 1,141 bytes matched the checksum of a one-byte error by chance, and counted as damage | The correction must also satisfy each record's checksum | Seed 102 of `WriteAheadLogTest#recoversEverySyncedChangeAfterCrashes` |

## Suspected, and sound

- A segment without its index file ends in zeros, which could pass as an empty index with a valid checksum. The reader refuses length 0.
- A repair in the middle of a drain copies the memtables too. Batches end at key prefixes and metadata is last, so replay completes them.
- The collector could retire a file between a deletion's mark and its row. Every relocation first takes the write lock.
- A new shard leader could judge a snapshot's residue before it has a tick. It serves only after its first tick.

## Left as it is

| Case | Why |
|---|---|
| The mark of the newest segment now follows its first commits by some milliseconds. After a crash in that window, a lost or zeroed file looks like one that never started | Waiting puts a directory sync back into a commit. The result is an old disk, which a group tolerates |
| A cluster that 0.2.0 restored aborts, after the upgrade, most staged `check_range` steps from before it | Their snapshots have no residue. The abort is `SNAPSHOT_EXPIRED`, and loses nothing |
| The TypeScript client's `stage()` is one HTTP body, so text that JSON escapes heavily can exceed 48 MiB | A commit of the same steps always had that limit. Several calls of `stage()` avoid it |
| A repair in place frees the old table files at 128 MiB/s, and a faster copy needs space for the difference | Not measured |
| A segment from before a restart has two independent owners, so only its link count protects it from truncation | That fails only if a name is deleted, or the file system misreports the count |
| The oracle's gain rounds to zero while it reads its clock more often than every 100 µs | Ticks then lag the wall clock for longer, which only lengthens outcome retention |

# Review of the changes after release 0.3.0

## Weaker, and restored

| Test | What was lost | Now |
|---|---|---|
| `ValueCacheTest` | A wrong answer of `ABSENT` counted as a miss, and the bytes of previous versions were counted but not compared | Both fail the test |
| `storage-value-cache-version` | It now removes another rule, so no patch covered the version of a loaded value | `storage-value-cache-load` |
| `SchedulingTest#sustainedOverload...` | Deleted. It checked under overload that exactly the commits that were not refused applied | The same load and assertions, on a gateway with a limit of 2,000 requests. `OverloadTest` checks early refusals |
| `SchedulingTest#stalledShard...` | The fault changed from a leader that cannot commit to one that is silent | Both faults |
| Scenario `overload`: recovery | One second's p99 replaced that of four seconds | The median of the later seconds has the same limit. This change was compiled, but not run |

## Weaker, because the promise changed

| Test | Change |
|---|---|
| `SchedulingTest#stalledShard...` | A stalled shard may fill three quarters of a loop's requests, and not half |
| `DispatcherTest`, `OverloadWindowTest` | A client sheds load after 16 excess refusals, and not after one |
| `CallBacklogTest` | Deleted with its class. A new leader gets all pending calls at once, and only credits bound them. `#lateCallsAreNotAllResent` covers resends |
| Scenario `overload` | The warm-up takes 40 s instead of 15, which passes the 30 s in which a new leader queues instead of refusing. No test offers three times the capacity within those 30 s. The goodput limit rose from 0.9 to 0.95 |
| Simulation: cut links | Relays bridge half of the partial partitions, so the protocols see half as many without them |

## As strict

| Test | Why |
|---|---|
| `MemoryStore`: 20 KiB of write buffer instead of 32 | Simulations drain at least as often. At 32 KiB `BlobCollectorTest#copiesGraduallyMore...` fails: its last step adds 0.30 copies per written byte, and the limit is 0.25. That is the test's noise. Release 0.3.0 ends at 1.13, 1.16 and 1.26 copies with 20, 32 and 48 KiB, and has the same step of 0.30 at 48. The new collector ends at 1.19, 1.11, 1.21 and 1.21 with 16, 20, 24 and 32 KiB. An unrelated change can therefore fail the test |
| Simulation: final reads | Three requests at once instead of four, under a limit of four. Every key and status is still read |
| `MembershipFaults` | Stricter: in most seeds, moves must end under load |
| `SimulationTest`: `tick_aggregated` is exempt | The event is new, and needs the cluster size of `AggregationTest` |
| `DataCommandTest#continuesFromCursor` | It checks the given cursor, and now the next one too |
| `ConcurrencyLimitTest` | Deleted with its class. Credits do not depend on latency, which `OverloadTest#failsNoSaveWhenAllRoundTripsRise` checks |
| `SchedulingTest#queuedRerun...` | A queued rerun has aborted already, so it has no attempt to end. The test requires those 25 aborts |
| `TimestampTest` | More gateways for the same commits. It still requires the overflow |
| `ScaleSimulationTest`, the other patches | Larger sizes with the same limits, and the same rules in moved code |
| `OverloadTest#clearsTheBacklogOfAPowerCutOnColdNodes` | New. It checks 12.1 s after the restart, within the goal of 15 s. Its first limit of 8 s is not met: p99 is 2.1 s then, and below 500 ms from 11.1 s on |

## Defects

A notice of supersession is sent on both connections to a node, and so was every other record of its frame. A relay passed that mark on to
its own frame. One process could thus get a commit twice without the gateway's knowledge. With the transient refusals of this release
(`DISK_FULL`, a contended key), one copy could be refused and the other applied. The notice now has a frame of its own.
`BatchingTest#sendsNoCallOnBothConnections` failed before; the wrong outcome itself was not reproduced.

## Suspected, and sound

- The deletion filter could revive a row. A start, a repair and a range deletion each mark all existing files as uncovered, and file numbers never decrease.
- `DISK_FULL` or a contended key could hide a commit. The home deduplicates first and confirms its leadership, and the gateway and both clients turn a refusal after an unanswered send into an unknown outcome.
- A cursor of the write buffer could miss a write when a stack moves to its list. Each seek moves the whole stack first, and later writes are above the cursor's limit.
- A free slot of the value cache could be reused after its eviction. Each address on a free list is checked against the ring's start.
- An evicted key state could lose a read's timestamp. Only the detection of hot counters uses it, and counters stay until a tick.
- A vacant slot could leave too few named voters. The election needs fewer lost voters than could have committed, so the named ones are a majority.
- A three-node cluster of 0.3.0 with 24,215 records was killed with SIGKILL. This release started on its data and exported the same records.

## Left as it is

| Case | Why |
|---|---|
| A membership with `requires_all_voters` may now have a vacant slot, under the same log version | Entries of 0.3.0 have none, and keep their meaning. After a downgrade during such an election, 0.3.0 would wait for the vacant slot. Not tested |
| A scan's cursor can contain the item name of a deleted key | Only until its tombstone is collected, and a conflict reports that name too |
| A member can name any origin in a relayed record | Members already trust each other's Raft messages |
| The collection of old versions pauses on a nearly exhausted disk, which delays erasure | Its deletion markers could not be compacted |

# Review of lost values, unreadable sectors and large results

## Defects

| Defect | Fix | Test, which failed before |
|---|---|---|
| A salvaged value was only in the write buffer when a snapshot erased the replica that had supplied it. A crash of the other replicas then lost its last copy | The sender flushes before it verifies its rows | `RepairTest#keepsASalvagedValue...` |
| Log recovery read a failed frame header again to classify it. If only that read succeeded, the last frame passed as torn, and the replica got no mark | Recovery counts the failures of the reads that it used | `UnreadableSectorTest`, `LOG_LAST_HEADER_INTERMITTENT` |
| No test opened the files of release 0.3.0, although the store format rose to 5 | None needed: its crashed data directories and its backup give the same replies | `ReleaseUpgradeTest` has its archive, and passed at once |

## Changed fault tests

| Test | Easier? |
|---|---|
| `GrowthRecordTest#growCluster` | The promise is narrower: a joiner is recorded once it has a move, and not at the join. The assertions are the same. The record is written before any map is used, so it still precedes a second voter |
| `TwinProcessTest` | No. It also requires that the superseded directory refuses a restart |
| `TrustDiskCommandTest` | No. Its stub sets the field that the command now reads |
| `tools/promise-check/faults.py` | No. It deletes `superseded` after both processes were killed, as the message tells an operator to. The faults and checks are the same |
| `ResourceScenario.JVM_OPTIONS` | Yes: pauses no longer include heap growth and its page faults. The heap limit is the same, and `bin/cedartx` also touches the initial heap. Its scan of 1,000 notes now returns 3 MiB per request, because of the page limit |
| `RequestLimitsTest` | Slightly: its scan returns one full value, since pages end at 3 MiB. The read of nearly the largest result remains. It does not scan a log that exceeds a page by itself |
| `StoreContractTest` | No. It covers three limits instead of one, and the exact items. The page above 4 MiB no longer exists |

## Suspected, and sound

These are from reading the code.

- A lost value could read as absent. Its row stays, a read throws, and a backup page is refused unless `skips_lost_values` is set.
- A marker could replace an intact value. Only a failed read of that same reference writes one, and a snapshot waits for a pass over its target.
- `EMFILE` could count as damage. It fails an open, and only a failed read of an open file counts. The probe of a file that RocksDB names returns false if it cannot open the file.
- A caller could stop at a 3 MiB page. Backup and export use backup pages, both clients' transactions follow the cursor, and `cedartx scan` prints it.
- A paced result could be stale. Its snapshot is fixed, and leadership and horizon are checked when it is sent.

## Left as it is

| Case | Why |
|---|---|
| A failed read with `ENOMEM` or `EINVAL` counts as damage. A cause that is common to all nodes can mark all replicas, and `--accept-data-loss` would give up values that are only unreadable for now | The JDK exposes no errno. Without that option, no replica erases its rows until another one has read all of its own |
| `cluster trust-disks` does not count the empty replicas in its warning, as `node trust-disk` does | Both warn of wiped disks, and need a confirmation |
| A backup with `--skip-lost-values` lists the keys only on standard error, and not in its manifest. Its record count omits a log whose last page has only lost entries | The operator asked for the omission. A restore does not use a record's cursor |
| A lost value that was overwritten is not salvaged, so a snapshot can replace its intact copy | Only reads at older snapshots reach it, and they are refused |
| A move can remove the replica with the last intact copy before the next salvage pass | A pass starts every 10 s. Not reproduced |

# Review of the changes from release 0.4.0 to 0.6.0

A model that wrote none of aafca23a..48eb7512 read each test, harness and patch of 0.4.0 that lost lines, or gained lines within a method, and four later tests that others had doubted.
`OverloadTest`, `LoadPlacementTest` and `SaveNoteTest` were not part of it. All 59 changed patches were caught. After the restorations, so were all that name a test of the module `raft`.

## Weaker, and restored

| Test | What was lost | Now |
|---|---|---|
| Raft's scripted tests | Since L21, a stopped node refused connections, which ends a candidate's waits. That reached 25 tests of 0.4.0, among them `ElectionTest#failsOverWithinOneSecond` | It is silent again, and 24 pass unchanged. The model checker, `OutdatedVotersTest` and `RolledBackDiskTest` keep the refusals |
| `DemotionTest#recoversFromRestartsAndAnOldDiskWhileAVoterIsDown` | The 25th. Beside a silent node, a recovery takes 160 to 188 ticks instead of none, which is the cost of [L21](bugs/L21-outdated-voters-elect.md) | It runs both cases: no tick with refusals, and at most 240 without |
| `transaction-stage-unlisted-intent` | The patch removed the check of the index as well as that of the digest | It removes only the latter, and is caught |
| `repair-lost-mark` | The patch moved from reading the mark to writing it | `repair-lost-mark-read` is the earlier one, and is caught |
| `CompactionSpaceTest#compactsLevel0IfItsEstimateBlocksGarbageCollection` | Its wait for RocksDB's threads rose from 5 s to 30 s | The first update must make the compaction due. The wait stays, because a loaded machine could exceed 5 s |

## Weaker, and not restored

| Test | Change | Why |
|---|---|---|
| `ClusterBindingTest#stopsWaitingForASilentEndpoint` | The endpoint that answers is now an alias. With the earlier list, the client serves nothing | The cost of [W26](bugs/W26-foreign-endpoint.md). The client cannot tell that case from `sendsNothingToAForeignClusterWhileItsOwnIsDown` |
| `SimulatedCluster.createClient` | Sets the cluster ID if an endpoint has yet to join | The same |
| `MembershipFaults.destroyUninformedNodes` | Stops a decommissioned node that knows no member | Such a node was never [promised to exit](bugs/lead-decommissioned-node-without-peers.md). It stops none in the 450 seeds of `SimulationTest` |
| `LastCopyTest#salvagesAnIntentWhoseResolutionItsReplicaLacks` | Became an expected failure | The salvage could take an earlier attempt's value, and was undone. L19 is a known issue, and another test requires that the replica is kept |
| `RollbackDetectorTest`: the rehearsal, and the moved directory | The first deletes `counter.path`, and the second copies no source twice | Otherwise a rehearsal equals a move, whose source must count as old ([L38](bugs/L38-gaps-in-the-rollback-counter.md)) |
| `CompactionSpaceTest`: the compactions of two loops | The expected failure is deleted | It opened databases without the limiter that fixes [X26](bugs/X26-concurrent-compactions-exhaust-disk.md). `SerialCompactionTest` replaces it, but detects that bug only with 8 cores or more |

## As strict

| Test | Why |
|---|---|
| `RepairTest.waitForRepair` | Each mark of 0.4.0 must be gone at the same point. The new `.copied` must go within 8 s |
| `FullDiskTest#exhaustedFollowerCatchesUpOnlyOnceSpaceReturns` | The same assertions on a fuller disk. The earlier case required the bug H1, and `FullDiskBacklogTest` now requires the opposite |
| `ReplicaComparisonTest` | A follower now also needs its leader's digest, so both messages are held. `scrub-replay` and `scrub-term` are caught |
| Raft's `Simulation`, `ModelCheckTest` | The earlier variants draw the same numbers and faults. The wider excuse for a lost twin needs a twin beside a lost disk, which only a new variant has |
| The cluster's `SimulationTest` | The new exempt event fails any seed in which it occurs |
| `TransportTest`, `PeerProxies` | The same frames and filters with checksums. The overlong record fails at its length, before its checksum |
| `HttpRefusalTest` | Results are streamed, so a third reader is needed to fill the budget. The refusal of a legal inspection was the bug P4. The same refusals and releases are required |
| `LargeResponseTest`, `SecureClusterTest` | 6502b5f6 weakened one assertion in each, and 0f0a21bd and 9a60bb9f restored them. A revocation may reset one request per node, as documented, and the next must get 401 |
| `BackupRestoreTest` | The upper limit is now the true number of commits ([P24](bugs/P24-backup-test-counts-late-commits.md)), and a second backup must hold whole saves too |
| `WriteAheadLogTest#neverTakesAnUnwrittenLastSectorForDamage` | It tears a frame whose sync failed, since a synced one now counts as damage. `LogEndTest` has the earlier case for a log without `log.end` |
| `WriteAheadLogTest`, `SegmentAllocationTest`: files and bytes | The limits rose by exactly `log.end` |
| `StagingTest`, the transaction tests' gateway | It holds the load that a remote home's commit now uses. A gateway that knew the leaders now also knows their terms |
| `client-faults.test.ts` | Injected replies have the header of a real node, and faults also reach staging |
| `TransactionTest`, `client.test.ts`, `OperatorTest`, `ReleaseUpgradeTest` | Stricter |
| `LostValueTest`, `DataCommandTest`, `PagedReadTest`, `RangeDeletionTest`, `RocksStoreTest`, `MapAgentTest`, `MovePlannerTest`, `status-page.test.ts` | Extracted helpers, or new parameters and versions |
| `repair-only-voter-tail`, deleted | `log.end` replaced its rule. Its test remains, and fails without the check of `log.end` |
| `transaction-stage-deadline`, deleted | An intent's deadline no longer aborts anything. Its test remains |
| `raft-own-vote` | It now grants the lesser trust. The earlier patch survives, probably because an accepted loss now delays the election |

## The promises

The manual of 0.6.0 was compared with the promises of 0.4.0. It described several open bugs as if they were designed limits, and now links each to its known issue. No limit of a fixed bug was found.
Two fixes of safety cost availability that 0.4.0 had: W26 for a client with a silent endpoint that no map lists, and L21 for two voters that restart beside a demoted one, one of them from an old copy.

## Tests that changed with the budgets, the health reports and the new steps

One model read these changes, and another restored what they had lost. Neither had written them.

| Test | Lost | Now |
|---|---|---|
| `RemoteCallLimitTest`, `LeaderIntentLimitTest` | The bound for several homes | `#boundsTheIntentsOfSeveralHomesTogether`, with long keys from two homes |
| `StalledCommitTest` | The mutant `memory-stalled-staged-commit` | Marked again, and caught |
| `SaveNoteTest`, `SecureClusterTest` | They polled `/readyz`, since a busy machine makes a node slow | They poll only if the node has counted `slowness_detected` |
| `ShardStateTest` | It ignored every `set*` call | It ignores two, by name |
| `SimulationTest` | No test asserted the events `feed_expired` and `large_record_dropped` | `DeadConsumerTest` and `ChunkTest` assert their counts |
| `FeedChecker` | It skipped the due values of a snapshot | A present one must equal the model's, and `ExpiryChecker` gets each presence and absence |
| `BackupWorkload` | It exempted every expiry commit | One must be within the snapshot, and in a slot that has a value with a TTL. An outcome names no keys, so `ExpiryChecker` sees its effect through the backup's records |
| `DispatcherTest` | Its mock began to report isolation | `#movesStalledCallsOnceAnotherNodeLeads` already has a node that answers only probes, without that report. Its limit is 1 s, and was 0.8 s |
| The TypeScript partition tests | The same | Not restored, because the promise changed: that client leaves such a node only on its report. `client-faults.test.ts` requires the report from a real node |

A second reading of later changes:

| Test | Change | Assessment |
|---|---|---|
| `BatchingTest` | 293 lines deleted | They moved to the package `messaging`, and its fake to `FakeEnvironment`. Every assertion is kept, and three tests are new |
| `BlobStoreTest#boundsFileSizesByLiveSize` | A factor of 2.9 instead of 2.4 | The [documented bound](written-bytes.md) rose by the same 0.5. The factor for low space is unchanged |
| `BlobCollectorTest#spreadsTheCopies...` | Twice the rows | The same limits. It came with the larger garbage limit, and still requires 3 MiB of copies |
| `BlobCollectorTest#copiesGraduallyMore...` | Releases its log entries 16 at a time | A changed workload with the same limits, which came with log format 5. Its step limit was already within the test's noise (see above) |
| `CompactionSpaceTest`, `IoBudgetTest` | Incompressible values | The same assertions. Zeros no longer fill a table file |
| `LongKeyTest` | Waits until the flushed files are replaced | Stricter: the earlier wait ended before the compaction, and its mutant survived |
| `client-faults.test.ts`: isolation | Sends a request before each poll | The same conditions. The documented report needs a request that waits for a timestamp |

## Tests that changed with compression, upgrades, splits and the new status page

A model that had written none of these changes read the difference of every existing test, checker and mutation marker from 018be97c to the release candidate of 0.8.0.
No marker was deleted: six moved or follow a renamed expression. These had lost strictness:

| Test | Lost | Now |
|---|---|---|
| `status-page.test.ts` | The page's color for a full, a damaged and a blocked disk. The page now shows the server's diagnosis, so the edited node reports had no effect | `PageDiagnosisTest` has the three disks. A browser test requires that a problem alone, with all nodes up, ends the green state. `deployment/faults.test.ts` has a real partition |
| `AbortChecker` | It accepts a conflict abort without conflicts, if the history has a commit an hour after its priority. No test covered that | Kept, since the cluster erases those details. `HistoryCheckerTest` requires a violation before that hour, and one after it if no condition could have failed |
| `FeedChecker` | It ignores a trim of a log with an unresolved transaction. No test covered that | Kept, since the model cannot know whether that trim removes anything. `FeedCheckerTest` requires a violation once the append is resolved |
| `SimulationTest` | Seven more exempt events, of which no test asserted `call_moved` and `split_handed_over` | `SplitSimulationTest` asserts both |

These are weaker and stay so, or only look weaker:

| Test | Change | Assessment |
|---|---|---|
| `RollingUpgradeTest` | Four closed-loop savers replace 200 saves/s, after a run on a starved machine had shed a save | **Weaker.** A closed loop builds no backlog during a pause, so it cannot show that an upgrade sheds nothing. A fixed rate in the suite would assert the machine's speed. `-Dupgrade.rate=200` restores the original load. One more such run, at a load average above 50, failed none of 16,735 saves. **[Restored](drill.md#the-rolling-upgrade-has-an-open-loop-again) since** |
| `OverloadTest#failsNoSaveNearCapacityWhileALinkIsCut` | `tolerateFailure` replaces `expectFailure` for H16 | It demands the same of the product, but no longer fails once the bug is gone. **[Restored](drill.md#cause-10-the-relay-of-a-cut-link-got-small-batches) since:** it must pass, with a longer cut |
| `AbortChecker` | The exemption holds for every earlier abort of a history with such a clock jump, and any range check counts as a cause | The history does not record when the cluster's clock jumped. Histories without a jump are checked as before |
| `ReadChecker` | A cursor is identified with its `changed_since` | Each chain of pages has one value of it, so no check is lost |
| `BatchingTest` | Two tests of the pacer's entry rate limit are deleted | So is the limit. The tests of the frame rate keep their numbers |
| `LoadPlacementTest`, `ThreadPinnerTest` | New cases; disk threads are expected off the loops' cores | The earlier limits are unchanged, and the placement is the new design |
| `HotKeySamplerTest` | The hot key has half of the requests, not a tenth, and its rate a tolerance of 16% | The test now includes the random sampling, which it bypassed. It no longer shows the error bound of the summary alone |
| `SingleEndpointTest` | Its certificate also lists the advertised host | A node now refuses a certificate without it, as the changelog says. The assertions are unchanged |
| `MalformedRecordTest` | It skips the kind `UNKNOWN`, and uses a higher invalid group | That kind is never decoded, and `UpgradeTest` covers its drop. A split can create group 1,000 |
| `ShardStateTest` | It ignores three setters, by name | Stricter than the prefix before |
| `RolledBackLogTest` | It expects the new `unverified` marks, and deletes those of its setup | Each list is still exact |
| `LongOutageTest` | A second variant, with automatic trust | The first has the same seeds and random draws |
| `ErasureTest` | Random bytes replace Base64 as padding | Necessary for its search. No test searches the files for an erased *compressed* value, which takes the same path as any other |
| The drill | Its power cut has a limit on the recovery of the rate only | A new event. The other events keep their limits, and a restart has one more |
| `status-page.test.ts` | It also ignores `ERR_EMPTY_RESPONSE` in the console | The test now pauses the node before it kills it |

No test of the suite runs `Simulation.runSeedWithSplits`. Splits are not released, and that must change before they are.

## A second reading of the changes for 0.8.0

Another model, which had written none of the code or tests, read these changes again, against fbb3d44e or the test's first version.

| Test | Lost | Now |
|---|---|---|
| `CompressionTest` | To accept an unknown outcome after a resend, it matched only the text of the limit. Any refusal code or outcome passed | A refusal must be `LIMIT_EXCEEDED`, and an outcome `UNKNOWN`. Its last edit, for reverse scans, is stricter |
| `HotKeySamplerTest` | A key with a tenth of the requests, and the summary's error bound | `#countsAKeyWithATenthOfTheRequestsAmongMoreKeysThanItsCapacity`, at a rate at which every request is sampled |

| Test | Assessment |
|---|---|
| `ReadChecker`: cursors | Sound. A page is no longer compared with that of another `changed_since`, whose last item says nothing about it |
| `AbortChecker`: erased conflicts | **Weaker, for a good reason.** It needs an hour of timestamps in the history, and a step that could have failed. In those histories, any `check_range` excuses the abort |
| `FeedChecker`: trims | **Weaker, for a good reason.** It skips only the trims of a log after a transaction without a known outcome. The transaction's other changes are still compared |
| Split seeds: the load stops for a store backlog under 1,000 bytes, and the feed's client has the default timeout | **Weaker in liveness only.** These seeds cannot show that a split ends without spare capacity, or that a feed of 20 shards meets a short timeout. Both apply only with `--splits`, and no check of the history changed |
| Split seeds: a timeout for each change of the map | **Weaker in liveness only.** A split that stalls while the map keeps changing makes the seed run without end, where it failed before. It cannot pass |
| Split seeds: only commits without hashed values are resent | The test was wrong: it sent another body under the same ID. Resends after a split now have values of at most 11 bytes. [Real processes](split-review.md) covered large ones |
| `ThreadPinnerTest` | As strict. Each placement is exact, and the store's pool is new |
| `DamagedEntryPrefixTest` | `DamagedRecordTest` has each of its cases and seeds, and the three expected failures now must pass. One result changed with log format 5: a header that cannot be verified costs every group of the loop, where the old format guessed one. `LogEndTest` dropped one assertion for the same reason. That costs repairs, and no data |
| `Format1ValueSearchTest` | Stricter. The earlier case is `#findsAnUnhashedValueOnlyWithItsResolution`, and aborts and other commits are new |
| `MetadataLoaderTest` | Both earlier tests keep their assertions. Its peers' answers now repeat, so asking too often no longer fails, which no rule required |
| `StagingRepeatTest` | It lost an expected failure of W25, which `AmbiguousRequestTest` replaces with a passing test on a real node |
| `client-burst.test.ts` | Stricter. The expected failure must now pass, with the same numbers |
| `client-short-timeout.test.ts` | The limits are unchanged, and its expected failure must now pass. But the mock reports isolation from 400 ms after the fault, so a node that answers probes and never reports it is not covered. That is the [designed behavior](client-health.md) |

## The last changes before 0.8.0

A model that had written none of them read every change to a test or a checker from de4c9f3b to a6438570.

| Test | Lost | Now |
|---|---|---|
| Promise check: reads from an old feed position | They were excused from every unexpected error, also HTTP 500 | Only from `FEED_EXPIRED`. Two corruptions test that |

| Test | Assessment |
|---|---|
| Promise check: lifetimes | **Weaker after a step of the wall clock.** The rest of the run allows lifetimes that are shorter by the step, since a node adopts it at any later restart. A run prints the step |
| Promise check: bounds | It follows a corrected sentence of the manual. A bound before a deletion is no longer enforced, and an abort for it is now a violation |
| Promise check: repeated feed pages | **Weaker, for a good reason.** The order among a transaction's partitions was never promised. The sort is stable, so that within each is still compared |
| Promise check: automatic trust | The delay is 5 s, the option's minimum, in place of 3 s. The time in which an old copy must not serve grew from 15 to 20 s |
| Promise check: load, waits, splits, the feed's mirror | Stricter. The mirror now starts from the feed's own snapshot |
| `SimulationTest` | Stricter: three events are no longer exempt. One seed in 41 splits its shards, with the weaker liveness limits above, in place of its plain run. The new exemption, `bulk_read_delayed`, is asserted by `FeedTest` |
| Split seeds: the timeout | Stricter. It requires a new shard, so a split that stalls fails again |
| `RollingUpgradeTest`, `OverloadTest#failsNoSaveNearCapacityWhileALinkIsCut` | Strict again: an open loop of 200 saves/s, and no tolerated failure |
| `MemoryStoreTest#collectsChangeRowsUpToTheHorizon` | Its rows are a second apart, since a block is now collected as a whole. A row can outlive the horizon by 65 ms, which no test bounds |
| `MemoryStore`: snapshots | As strict. Every write passes through the method that copies them |
| `SchedulingTest#waitingRequestIsAnsweredByItsDeadlineBehindOthersWithLongerTimeouts` | As strict. Its request arrives after the first tick, whose credit it would now get. It still waits, and must be refused by its deadline |
| `FeedTest`, and the feeds of the simulation | A current page now comes from memory, so fewer tests read the store. One test asserts both paths, and `SimulationTest` requires the event of a store read |
| `ErasureTest` | The earlier assertions are unchanged. The new case is skipped without the right to mount a tmpfs |
| `ReleaseUpgradeTest` | Stricter: a feed and an archive. It ignores `ttl_seconds`, which decreases, and compares `expires_at`. The generator now looks for a blob file's index in place of a hard link; the archive of 0.8.0 has six links |
| `tools/benchmark/feeds` | `--no-verification` is new and not the default. A run with it shows speed only |

### Product changes

The same reader looked for a loss or a wrong answer in the product changes that nobody else had read. It found none. This was reading only.

| Change | What was checked |
|---|---|
| Change rows in blocks (faa09b68) | A load, a snapshot, a split's copy and an erasure all follow the open blocks. Block boundaries differ among replicas, and no digest includes them. Equal keys need equal content |
| A feed's reused resolved timestamp, and its read-ahead (b63b0519) | Each shard still ends its reply at its own resolved timestamp. The client acknowledges only the position of a page that it has returned, and the command flushes before that |
| A standby's confirmed answers (82a4b1d8) | Each answer to a batch follows an applied entry or a confirmation |
| A handover's timeout (80486a2d, 7771a1c4), the hot counter's hint (302760b8), pacing and shedding (85531336, f03eddbb) | They change only timing and routing |
| The order of replay (d3f8b8d2) | A leader still serves only after it has applied an entry of its term. The reads of one group keep their order |
| The campaign after a cold start (3631cb16) | It only delays pre-votes, once for each peer, and never that of a recovery or of a newer log |
| Waiting requests in the order of their deadlines (411043f5), the hold of a cut link (77550ac7), `--dedicated-cores` (d45addb8) | Only timing. Under a lasting overload, short timeouts overtake long ones, as the manual says |
| Feed pages from memory (eb8fa9dc, dfb67213) | An evicted, oversized, damaged or earlier row sends the read to the store. Each change of leadership discards the copies |
| A standby's windows (13200d49) | A window that was read ahead is used only if the slowest shard is exactly at its start. All parts of a transaction stay in one batch |
| A comparison's rate after a timeout (72a7f696) | A verdict depends on its own round's slice count, and no slice is skipped |

## Uncertain range deletions, and the restart test

A model that had written neither commit read 8449256a and 76d77428. It ran no test.

**Seed 57771 was a false alarm.** The unresolved commit with a `DELETE_RANGE` of `run/p0`, sent at 206 ms, did commit: a later read of `run/log0` returns its entry `9.5` with the timestamp 646211175253729281. That is below the range check's snapshot, 646211175378051072. Item `a` is absent at 225 ms, at that snapshot, and one timestamp before the second range deletion, which therefore deleted nothing in the checked range.

| Commit | Assessment |
|---|---|
| 8449256a, with all transactions resolved | As strict. Only an unresolved transaction lowers `certainUntil`, so `uncertainWriters` stays empty and `findCertainWrite` equals `getStateAt` |
| 8449256a, with an unresolved write of the key | **Weaker than necessary, and not restored.** A range deletion or trim is also excused if the unresolved write cannot remove anything, such as an `ADD`, or can only have committed after the check's snapshot. The count of skipped checks omits these cases. Every other write after the snapshot is still a `PHANTOM`, also one before an excused deletion |
| 76d77428, `DowntimeTest#firstTimestampIncludesDowntime` | Stricter. The first restart and the bounds are unchanged, and 19 restarts follow. Detection of `oracle-wait-for-clocks` still depends on the schedule, since no assertion requires a first call without the clocks |

# Tests that changed for 0.9.0

For each row, a model that had not written the change compared the test with its earlier form. The edits that such readers found as strict or stricter are omitted.

| Test | Change | Verdict |
|---|---|---|
| `AggregationTest` | Under 200 distant links in one of five windows, instead of under 300 in the first | A tighter bound, but 400 ms more. It depends on a transient, so a change of timing can fail it |
| `StarvedNodeTest` | Polls until all signs of slowness hold in one round | Looser timing, accepted: the state can end between two requests |
| `SaveNoteTest` | Its requests of 8 MiB have 60 s instead of 5 | Looser timing, accepted: no test asserts speed |
| `UpgradeTest`, `RollingUpgradeTest` | They upgrade from version 2 to the test release's 3 | The simulation's upgrade seeds and `-Dupgrade.previousCommand` cover 1 to 2 |
| `TimestampTest#timestampsStayNearRateOfMonotonicClock` | Waited 2 s before it measured | Weaker, and restored |
| `ArchiveFaultTest` | After failing seeds, it required contiguous change files only for the kept times | That matches the promise, but hid leftover files. A check after the faults was added |
| `ErasureTest` | The set-up repeats its writes until one search finds a marker in each kind of file | Stricter. The failure in CI was probably not this race but [P511](bugs/P511-expired-feed-retains-data.md), which failed the third case in 2 of 3 runs on shared cores |

`ContinuousBackupTest#everyTimeEqualsTheHistory` failed once with "no answer within 1 ms". It resent recorded commits with the short timeouts that the workload had drawn for them. A resend now has the client's default timeout, and the assertion is unchanged. That edit has had no second reader.

`BackupRestoreTest`'s backup must now outlast only the signal to a node, and not its exit. `NodeFiles.waitForFlush` counted from the start of the process, and under a load of 140 took the flush at a slow start for the periodic one, which failed `DamagedBlockTest`. It now counts from the store's creation or from the first blob file, and waits for RocksDB's manifest.

## The retention of history by time

`ErasureTest#feedWithoutConsumerFailsNoSaveOnSmallDiskAndOnlyDelaysErasure` demanded that a dead feed is still active with 27% of the disk free. That fixed margin was the cause of H332, so the test failed once [history was given up by time](history-retention.md). It now demands an active feed with 75% free, and keeps the same write rates and all other assertions. Its waits also end at the test's timeout; one had run for 20 minutes.

## The work on speed and on the peak

The second reader was an independent tester, a model. Each existing test that changed from `87b29500` to `745674cb` was compared with its earlier version, by reading.

| Test | Change | Verdict |
|---|---|---|
| `LoadPlacementTest`, the node that shares its core | It demands that all leaders leave, and that no election follows in the last 7 s. Before, the viral shard had to stay | Rightly changed for the new rule, but **weakened** in one point. It no longer checks that `slowness_detected` is 0, so the detection of a slow node could pass it in place of the placement by load |
| `OverloadDetectorTest`, the time until shedding | The expected periods rose from 2, 19, 190 and 57 to 13, 53, 309 and 109. The tolerance is one period more. The limit after a loss of capacity rose from 18 to 34 periods, and that after a lowered rate from 3 to 10 | Rightly changed, since shedding is meant to start later. The loads of the last two cases changed too. A cold loop and the end of an overload are new cases |
| `OverloadDetectorTest`, the backlog after a stall | One burst of arrivals replaces four periods without an answer | **Weakened.** No case of this class has a period in which nothing finishes. `OverloadTest` has stalls |
| `OverloadDetectorTest#resumesSheddingSoonAfterAnOverload` | Deleted with its rule | Rightly deleted. Nothing checks how soon a second overload is shed |
| `OverloadTest` | The upper limit of the goodput is no longer a tolerated failure. Four cases are new | Stricter |
| `DispatcherTest`, the backlog of an outage | Two cases are deleted with `BacklogGate` | Rightly deleted. The backlog may go to one node again. `OverloadTest#clearsTheBacklogOfAPowerCutOnColdNodes` is unchanged, and checks the effect |
| `DispatcherTest#shedsNoStagingsOnceCommitsAreServedAfterTheOverload` | It waits 1.5 s instead of 1 s, and lost its mutation | Rightly changed, since a window now ends by time. The served commits no longer affect the result, so the name says more than the test checks |
| `DispatcherTest`, the other cases of shedding | One waits 0.3 s instead of 1 s. `countFailures` stops once all commits have ended | As strict. Longer waits would end the window under test |
| `OverloadWindowTest` | Calls pass a time. The end after 1 s is a new case | As strict |
| `WaitingCallSheddingTest`, `ImportClockTest` | Expected failures became assertions. The import is also repeated | Stricter |
| `FeedTest`, the congested leader | A page of the snapshot must wait, and a page of changes must not. Before, a page of changes had to wait | Rightly changed. The limits of the wait are the same. `commitOvertakesABurstOfPages` checks the new pacing of changes |
| `FeedChecker` | A page may start at the request's `after_timestamp` | As strict for earlier requests, and exact for the new start. It does not check that a page ends at `max_timestamp`. One case of `FeedTest` does |
| `MemoryStoreTest#loadsChangeRowsOnlyAfterThePreviousCallback` | Its first row has 1 MiB instead of a few bytes | Rightly changed. Small loads now share a task, which a new case checks |
| `FeedPartCursorTest` | Replaced by `ChangeCollectorTest` | Stricter. All three cases remain with their assertions and their mutation. Several parts and full files are new |
| `ErasureTest`, the feed without a consumer | The feed must be active with 75% of the disk free, instead of 27% | Rightly changed for the expiry by time, but **weakened**. On a real disk, any expiry after a quarter is used now passes. Only the simulated `DeadConsumerTest` bounds it, at 45 to 60 s left. No failed save, the reason and the erasure are still checked |
| `DeadConsumerTest` | One case is new | Stricter |
| `SimulationTest` | `pin_expired` is exempt from the events that must occur | As strict for earlier events. No seed needs to release a pin, so only `RetentionLimitTest` checks that, with a fake disk and no backup command |
| `RepairPacerTest` | Replaced by `BackgroundPacerTest` | Rightly changed for the gradual speed, but **weakened** in one point. The lag only rises, so it no longer checks that the delay ends when the lag falls |
| `AggregationTest` | Unchanged in this range. Before it, `c8523cab` lowered the limit from 300 links to 200, in any one of five windows | Stricter in the count, and **weaker** in time. It does not check that the count stays low, and the journal saw it rise above 500 again |
| `ScaleSimulationTest#boundsOracleRequestsUnderLoad` | The limit for 60 nodes rose from 6,000 to 12,000 requests/s. A case of 75 nodes has the old limit | **Weakened** on purpose, since up to 72 nodes now use no relays |
| `TimestampRouteTest` | The cases with relays use 73 and 90 nodes instead of 13 and 60. Smaller clusters have a new case | Rightly changed. Their limit is 12,000 requests/s, and still 6,000 when busy |
| `TimestampTest`, `TimestampRelayTest` | The oracle's clock now goes back with its disks | Stricter. They passed without their rule before |
| `ClockJumpTest` | Two expected failures became assertions, with more cases. One filter holds the new call for the clocks | Stricter. The wait for the first poll is now checked only at cluster version 2 |
| `BlobCollectorTest`, `ArchiveTest`, `PlacementRuleTest` | The set-up follows changed signatures. `BlobCollectorTest` has new cases | As strict |
| `WarmUpTest`, `BlockedMoveTest`, `PermissionTest`, `ContinuousBackupTest`, `RequestedTimeTest`, `ThreadPinnerTest`, `BatchingTest`, `feed.test.ts`, `steps.test.ts` | Only additions | Stricter |

The point that `BackgroundPacerTest` had lost is restored. That of `LoadPlacementTest` is not: the node now counts as slow once in that run.

## Checkers that excused too much

| Checker | Excused | Now |
|---|---|---|
| `AbortChecker` | Any conflict without details in a transaction with a `check_range`, once the history spanned an hour | It needs a write in that range after the step's snapshot |
| `FeedChecker` | A page that passed its `max_timestamp` | A violation |

## Tests that changed with the fixes of hangs

Two independent testers, both models, compared these tests with their earlier forms, by reading.

| Test | Change | Verdict |
|---|---|---|
| `RolledBackDiskTest` | A whole move used relocated disks instead of merely unverified ones | Weaker, and restored as `startsWithAllDisksUnverified` |
| `FullDiskScenario` | It dropped the write right after space returns | Weaker, and restored |
| `DeadShardIsolationTest#scansOfDeadShardDelayNoScanOfHealthyShard` | One scan and 200 ms precede the burst | Weaker, and restored as `scansAtStartOfOutageDelayNoScanOfHealthyShard` |
| `BlockedSyncShutdownTest#exitsAfterItsDecommissionIfSyncsBlock` | It waits 60 s for the exit instead of 20 | Looser timing, accepted: no test asserts speed. Without the fix of H87, the node waits for a sync that the test never releases, so any limit fails. With the fix removed, the test failed at `hasExited` |

`ReadChecker` still calls an empty first page with a cursor malformed, although [such a page is legal](skipped-rows.md). It needs over 1,000 skipped keys, over 256 keys in use, or more than 16 keys in use with 16 stalled ones. By reading, the random workload's scans cover at most 16 keys, so no seed meets one. A workload that scans larger ranges must relax this check first.

## The last changes before 0.9.0

Independent testers, all models, read these changes.

| Test | Change | Verdict |
|---|---|---|
| `RolledBackLogTest#recognizesALogWhoseReplacementHasRecoveredJustBeforeAKill` | It reports a participation instead of deleting a mark | The old form was wrong. The new one is narrower, and two other tests cover the call |
| `GrowingVerificationTest` | 15 simulated minutes instead of 2 | It still fails without the fix of H975. It is looser on speed; the fixer measured 177 s even for one fixed view |
| `ArchiveTest#standbyWithAPromotionTimestampDoesNotCountAsFollowing` | A stopped standby is refused | Stricter. The old form demanded W1093 |
| `ArchiveTest#promotionWaitsForItsMarkAndIncludesTheFilesBeforeIt` | Six errors instead of four | As strict |
| `SingleEndpointTest`, `MembershipCommandTest` | A refused drain was repeated for 30 s | Weaker, and restored |

The repetition had answered one failure of `SingleEndpointTest#drainsOnlyTheNamedNode`, outside CI, at a load average near 80. The drain was refused for two shards. The first guess was a change of leaders, but the command already repeats its check through those. More probably a starved node counted as slow. That was not confirmed, because the nodes' logs were gone.
