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
