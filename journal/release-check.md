# The checks before release 0.9.0

The last change of the product is 3375d350. Testers kept finding bugs while the long checks ran, so most of those ran on a slightly earlier commit. Each row names it. All testers were models that had written none of the code, and everything ran on one shared 32-core machine. [The cost of the fixes](cost-of-the-fixes.md) has the headline, which precedes the fixes from fb879909 on.

## Histories

Testers recorded clients' requests over HTTP and gRPC under up to 20 kinds of fault, and replayed them on their own model. That covers transactions, reads, scans, watches, expiry and feeds, but not backups, standbys or the two clients. On a short run, the checker detected 31 of 31 planted errors.

| Commit | Run | Requests | Violations |
|---|---|---:|---:|
| 83b2d863 to 485870b0 | Five runs, with retention, long keys, overload and power cuts | 710,982 | 0 |
| dfc3638c | All faults, and power cuts | 226,104 | 0 |
| d1447050 | All faults, and power cuts | 272,164 | 0 |
| 3375d350 | All faults | 134,023 | 0 |

Three runs of the first row reported violations until their checker was corrected. One correction lets a downtime extend a lifetime, as the manual says; the runs at dfc3638c also pass without it.

One more run at d1447050 is no pass. Its harness had not synced its copies of two data directories, so a power cut damaged both, and the shards refused service for the rest of the run. With the unanswered transactions' outcomes taken from the feed, five violations remain. Each is an outcome from the last half second before that cut, which the feed could no longer deliver.

These histories found none of the last bugs. Those came from reading a fix and aiming at it.

## The upgrade

A tester's script upgrades a primary and a standby of 0.8.0 under the load of that release's clients. It rolls them back, upgrades again with kills, wipes a disk, and finalizes. It then compares every acknowledged commit with three feeds, the archive, a restore and the promoted standby, and checks the staged saves. It passed in all five complete runs, the last at d1447050 with 12,687 commits.

## Reproductions of earlier bugs

Testers' scripts, which are not in this repository, reproduce the bugs of 0.8.0 and of earlier releases. At fb879909, 174 of 185 passed unchanged.

| Scripts | Why | Afterward |
|---|---|---|
| L308 | It waits for a fence epoch that is now higher | Passes with that number |
| P304, twice | Its mock store lacks `HEAD` | Pass with it |
| W31 | One full disk no longer refuses a shard's writes | Passes with all three full |
| P3 | It omits the changelog's step for a one-node cluster of 0.2.0 | Passes with that step |
| H305, H11 | The first set-up stranded no intent, and the second lacked `nft` | Pass unchanged |
| W23, and H7 twice | They need a slow range check, which no longer exists | **They test nothing** |
| H3, with a snapshot | Its last phase is the open bug H852 | **Fails** |

Another tester found the four adapted scripts as strict, and showed the bugs of P304, W31 and P3 with them on earlier releases. At d1447050, the 63 scripts of all losses and of 0.8.0's wrong answers passed again.

## Simulation and mutants

| Seeds | Commit | Failures |
|---|---|---:|
| 1 to 18,000 | 311584e7 | 3 |
| 18,001 to about 24,000 | 8f968e27 | 1 |
| 24,001 to 44,000 | fb879909 | 4 |
| 44,001 to 100,000 | 0b0f3f4e, after which no simulated code has changed | 0 |

All eight failures were hangs or timeouts of the harness, and have [their causes](simulation-coverage.md#seeds-before-090).

At d00a53dc, 1,144 of 1,147 mutants were detected. One survived because of the [reverted attempt](bugs/L1110-replacement-reuses-counter-values.md) in that commit, and the tests of two failed without their mutation ([both are explained here](test-review.md#the-last-changes-before-090)). At d1447050, those three and all others of old copies, standbys and imports were detected, 84 in all.

## What the last fixes taught

The detection of old copies took seven changes in the last two hours, and a new tester attacked each. Three caused a new bug: P1040's, L1110's and L1130's. The testers also found several older holes beside them. Its state is spread over counters, marks, log IDs, slots and a list, which are written in turn, and the simulation has no outside counter. So only scripts with well-timed kills test it.
The next step should be no further rule, but a model of those files that is checked with a kill between any two writes. [H1120, H1121](bugs/H1120-real-directory-counts-as-old.md) and L1110 are its first cases.
