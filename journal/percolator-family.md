# Which member of the Percolator family to build

## Problem

A save must commit on three shards through one status record, with no locks, while phones stall for seconds, one counter takes 5,000 updates a second, crashes strand 50,000 intents, and retries arrive at any later time. The study below compares eight systems and six papers against that. Nothing in it was measured here.

## Decision

Percolator's shape, with four changes. Each answers a gap in section 9.

| Choice | Rejected option | Why |
|---|---|---|
| Staged intents block nobody; validated intents last milliseconds | Intents as locks with a lifetime | Rivals wait 3-20 s in TiKV, and 15 s in ScalarDB (section 3) |
| Counter and log intents commute | One writer per key at a time | That caps a key at about 250 commits/s‡ (section 6) |
| The status shard's leader coordinates, so a change of term ends its attempts | Heartbeats and expiry | No clock decides an outcome (sections 2 and 3) |
| Outcomes are kept | Deleting resolved records | A late retry then counts as new in DynamoDB, and ScalarDB can report a commit as aborted (sections 3 and 4). The cost is about 111 GB a day at peak rate, before replication‡ |
| One flip of one record | Parallel commit | It saves one of four round trips, but spreads the commit point over every intent. [parallel-commit.md](parallel-commit.md) has the measurements |

## The study

How existing systems commit across shards, clean up after crashes, treat retries and handle hot keys.
- `[X1]` points to a source listed at the end. **† means "from memory, not verified"** and covers the sentence or cell it ends.
- **‡ marks our own count, arithmetic or reasoning.** It is not a published result.
- A "round" is one sequential write to a majority of a shard's replicas. An "entry" is one replicated log write.
- Counts assume Cedarleaf's save: three records on three shards, with reads already done.

## 1. Cost of a commit

| System | Steps before the client hears "committed" | Rounds‡ | Entries with clean-up‡ | Commit point |
|---|---|---|---|---|
| Percolator [P1] | lock the primary, lock the rest, fetch a timestamp, commit the primary | 3 | 6 | the primary's write record |
| TiKV, classic [T1] | prewrite, fetch a timestamp, commit the primary | 2 (3 if the primary goes first) | 6 | the primary's write record |
| TiKV, async commit [T2] | fetch a timestamp, prewrite everywhere at once | 1 | 6 | every lock present |
| CockroachDB [C1] | intents and a STAGING record at once | 1 | 7-8 | STAGING plus every listed intent |
| YugabyteDB [Y1] | create the status record, write provisional records, commit the record | 2-3 | 9 | status tablet entry |
| FoundationDB [F1] | fetch a version, ask the resolvers, sync the logs | 1, after 2 in-memory hops | 1 shared batch | the log sync |
| ScalarDB [S1] | prepare, re-read (if serializable), insert the state row, commit the records | 3 (2 if the last step is async) | 7 | coordinator row |
| Ignite 3 [I1][I2] | replicate each write under a lock, then the state | 2 or more | about 7 | commit partition entry |
| DynamoDB † | ledger write, prepare, record the decision, apply | 3-4 | 8 or more | ledger item |

TiKV, CockroachDB, YugabyteDB and Ignite commit a single-shard transaction in one entry (1PC) [T1][C1][Y1][I1].
Parallel commit shortens the wait. It does not remove writes, and intents still live for two rounds, so contended keys gain little [C1].
At 7 entries a save, 40,000 saves/s is 280,000 entries/s, or about 4,700 per shard, before replication.‡ Batching is essential.

## 2. Time and isolation

| System | Source of order | Does safety rest on clocks? | Isolation really given |
|---|---|---|---|
| Percolator | one oracle, asked twice; it persists only the top of a range [P1] | no; wall time only picks when to clean up | snapshot; write skew is possible |
| TiKV/TiDB | PD oracle; async commit computes its commit timestamp [T2][T3] | in theory yes, on the monotonic clock [J1] | snapshot, labelled REPEATABLE READ [T1] |
| CockroachDB | hybrid logical clock (HLC) | excess skew breaks single-key recency; a node exits at 80% of the allowed offset [C4] | serializable, not strict [J2] |
| YugabyteDB | HLC; a read restarts inside the skew window [Y1] | yes: bad clocks allow stale reads [J3] | snapshot or serializable [J3] |
| FoundationDB | one master issues versions; each read version is checked against live logs [F1] | no‡ | strict serializable † |
| ScalarDB | per-record versions, no oracle † | no; time only decides expiry [S2] | snapshot by default; serializable by option [S3] |
| Ignite 3 | HLC, 500 ms skew allowed by default [I3] | yes, through leases † | serializable by two-phase locking; snapshot when read-only [I2] |
| DynamoDB | timestamp ordering from coordinator clocks [D2] | no; skew only adds aborts † | serializable, one-shot only; not strict [D2] |

## 3. Stranded intents, fences and old records

| System | A reader meets an intent | Against the herd | Fence against a late write | Status lifetime, and a late retry |
|---|---|---|---|---|
| Percolator | waits; if the owner is dead, follows the primary [P1] | back-off only † | commit needs the primary lock still in place [P1] | no status query; a retry is a new transaction † |
| TiKV | CheckTxnStatus on the primary; lock lifetime 3-20 s [T3][T4] | 2,048 cached outcomes per client; identical resolve calls merged [T4] | durable rollback record on the key [T3] | versions kept 10 min, locks resolved first [T1]; the caller may get "undetermined" [T4] |
| CockroachDB | pushes the record; the owner expires after 5 missed 1 s heartbeats [C3][C7] | wait queue, one recovery per transaction, outcome cache [C2][C3][C8] | timestamp cache, in memory [C5] | deleted once intents resolve [C4], or after 1 h if abandoned [C7]; a replay is refused as ambiguous [C5] |
| YugabyteDB | the data tablet asks the status tablet [Y1] | tablet caches the answer † | commit fails on an aborted record [Y1] | deleted once every tablet has applied [Y1]; no later query † |
| FoundationDB | there are no intents | not needed | a conflicting dummy commit; the 5 s limit [F3] | IDs last until acknowledged, else at least 1 day; later, a non-retriable error [F3] |
| ScalarDB | reads the state row; if absent after 15 s, inserts ABORTED [S2] | none seen in [S2] | only one insert of the state row wins [S1] | deletion is optional; afterwards the answer is UNKNOWN [S4] |
| Ignite 3 | asks the coordinator or commit partition; orphans are aborted [I3] | one shared lookup per transaction; recovery at most every 5 s [I3] | ABORTED on the commit partition [I3] | removed 30 s after clean-up [I3] |
| DynamoDB | reads the last committed value; a recovery scan finishes the work † | readers never resolve † | per-item timestamps † | token lasts 10 min, then **counts as a new request** [D1] |

## 4. Notes on each system

### Percolator
- A client library over Bigtable keeps data, lock and write columns per cell. Commit and clean-up race on one row, the primary [P1].
- Lazy clean-up can hold a rival up for tens of seconds. The authors' benchmark left out its one hot-cell write [P1].

### TiKV and TiDB
- Optimistic mode buffers writes and finds conflicts at commit. Since v3.0.8, new clusters default to pessimistic mode [T1].
- In async commit the primary lock lists the other keys. The limit is 256 keys and 4 KiB of key bytes [T2][T4].
- Each node tracks `max_ts`, the newest timestamp it has served. A prewrite takes `min_commit_ts` above both that and its own start [T3].
- The commit timestamp is the largest `min_commit_ts`, so any resolver can recompute it. An in-memory lock covers the gap until the write lands [T2][T3].
- `max_ts` is not durable, so a leader refuses async commit and 1PC until it has been synced [T3]. Real-time order costs one more oracle call, which is on by default [T1].
- `CheckTxnStatus` rolls back an expired primary, can write a rollback where nothing is found, or raises a live lock's `min_commit_ts` so the reader need not wait [T3].
- `CheckSecondaryLocks` reports the locks it finds and writes a rollback wherever one is missing. Asking is also fencing [T3].
- Unprotected rollback records may be collapsed to save space. This has twice been reported as an atomicity hole [T6].
- A node-local 30 s cache screens out late duplicate prewrites. Its own documentation says a leader change defeats it [T3].
- raft-engine puts every Raft group in one append-only log with grouped syncs [T5]: up to 40% less write traffic, 10% less CPU and 20% lower tail latency than RocksDB [T1].
- Hibernation slows the heartbeats of idle regions [T1]. It matters for many thousands of groups, not 60 busy ones.‡

### CockroachDB
- STAGING lists the promised writes. The transaction is committed once all exist, and that list must never change within an attempt [C1].
- Intents may be resolved only after the record says COMMITTED, because a resolved intent looks like a missing one [C5][C6].
- Recovery sends `QueryIntent` for each promised write. A miss raises the timestamp cache, so the write can no longer land at that timestamp [C1].
- The recovery manager runs one recovery per transaction, at most 1,024 at a time, probing 128 intents per batch [C2].
- The txnwait queue parks rivals at the record's shard, wakes them together and tracks dependencies to find deadlocks [C3]. Intents act as locks [C4].
- A new lease raises the timestamp cache's floor, which is why the in-memory fence survives a failover [C5].
- Write pipelining defers the proof of replication to commit [C1]. Buffered writes, added later, hold up to 4 MB at the gateway until commit [C7].
- `ParallelCommits.tla` checks that final states stick and that an acknowledged commit ends COMMITTED. The version read has no record deletion or read validation [C6].
- An RPC error in the last batch gives an ambiguous result. The coordinator cannot just abort, since recovery may have committed and deleted the record [C1].
- Coalesced heartbeats cut messages but not per-group work [C9]. Leader leases (v25.2) use store-level liveness; partitions heal in under 20 s [C4].

### YugabyteDB
- The commit request names the participants. The status tablet then drives their "apply" entries and deletes its record [Y1].
- It prefers a status tablet led by the coordinating node, which saves a hop [Y1].
- In the source read, the log is not synced per write by default, only every 1,000 ms [Y3]. Check this before comparing speeds.

### FoundationDB
- Resolvers compare each read set with the last 5 s of writes. An older transaction is refused [F1].
- For slow outside actors, its manual advises optimistic validation in a higher layer [F5]. A stalled phone is exactly that case.‡
- Atomic operations such as ADD carry no read, so they do not conflict. Versionstamps put the commit version into a key or value, giving conflict-free appends. †
- After `commit_unknown_result` the standard retry loop can apply an ADD twice. Automatic idempotency is marked experimental and does not cover timeouts [F2].
- IDs packed into the commit batch cost about 1% (19,715 to 19,516 tps). One extra key per transaction cost 30% (13,831 tps) [F3].
- A whole cluster runs deterministically in one thread, tens of thousands of times a night. Blocking links one by one, then freeing them in random order, proved the best bug finder [F4].

### ScalarDB Consensus Commit (Java)
- It is the closest relative of this project: conditional prepare writes, one state row and lazy recovery, with TLA+ models [S1][S2].
- Extra-read validation re-reads the read set **after** preparing and before the state row is written [S1][S3].
- Group commit packs up to 20 transactions into a row with a 40 ms window. It, async record commit and 1PC are all off by default [S3].
- Once a row is deleted, aborting that ID makes a committed transaction report ABORTED [S4].

### Apache Ignite 3 (Java) and DynamoDB
- An Ignite write intent heads the version chain and names its transaction and commit partition. Writers lock, with wait-die against deadlock [I2].
- DynamoDB takes up to 100 items and 4 MB in one request and keeps no old versions [D1][D2].
- Reusing a `ClientRequestToken` with a different payload raises `IdempotentParameterMismatch` [D1].

## 5. Papers

| Paper | Commit path and order | Recovery and retries | Lesson here |
|---|---|---|---|
| TAPIR [R1] | one round trip over unordered replicas; the client proposes a timestamp † | a backup coordinator polls participants † | its fast path needs all 3 of 3 replicas, and it was later shown to miss real-time order † |
| Carousel [R2] | keys declared up front let reads overlap prepare; at most 2 wide-area round trips, often 1; serializable | the coordinator is replicated † | Cedarleaf knows its keys in advance‡ |
| Silo [R3] | one machine; no central ID source; reads write nothing; epochs order the log | replies wait for a durable 40 ms epoch † | lock writes, then validate reads, rejecting any that are locked † |
| Doppel [R4] | one machine; commuting updates go to per-core slices, merged in phases | not addressed † | up to 38x on hot keys; reads of a split key wait for the merge |
| RIFL [R5] | a completion record is stored atomically with the change; adds 0.53 µs to a 13.5 µs write | freed by the client's acknowledgment watermark or lease expiry; a stale retry gets an error | forget an ID only when it can also be refused |
| Accord [R6] (Java) | leaderless, strict serializable; 1 round trip, else 2; clocks affect only speed † | a home shard finishes stalled work; sync points invalidate older IDs before purging | conflicts are ordered, not aborted †; tested by deterministic simulation |

## 6. Hot counters
- Percolator, TiKV in optimistic mode, ScalarDB and DynamoDB abort rivals. CockroachDB, YugabyteDB and Ignite queue them or abort them. †
- Either way one writer holds the key at a time. An intent that lives two 2 ms rounds caps a key at 250 commits/s. Reaching 5,000/s needs 0.2 ms.‡
- Only commuting updates (FoundationDB, Doppel) or ordered execution (Accord) escape the cap. Splitting a counter by hand moves the cost to readers.‡
- With delta intents, about 20 are pending at any instant at 5,000/s. An exact read must settle them, and a transaction that validates the counter's version will starve.‡

## 7. Published figures
Workloads differ, so these give orders of magnitude only. Per-core values are ours.‡ Cloud vCPU counts are from memory, not verified, except YugabyteDB's.

| System and workload | Hardware | Throughput | Per core, per second | Latency |
|---|---|---|---|---|
| Percolator, TPC-E-like [P1] | 15,000 cores | 11,200 tps; oracle 2 million stamps/s | 0.75 | 2-5 s |
| TiDB 6.1, update one row [T7] | 3 i3.4xlarge, 3 c5.4xlarge, 3 m5.xlarge (108 vCPU) | 62,085 tps | 575 (1,290 per storage vCPU) | p95 27 ms |
| TiDB 6.1, update row and index (nearest to a save) [T7] | same | 26,431 tps | **245** (550 per storage vCPU) | p95 54 ms |
| TiDB 6.1, sysbench read-write [T7] | same | 6,224 tps | 58 | p95 223 ms |
| TiDB 5.0, async commit off, then on [T1] | not noted; 64 threads | - | - | mean 12.04, then 7.01 ms |
| CockroachDB 21.1, TPC-C [C10] | 81 nodes (36 vCPU each †) | 1,684,437 tpmC | 9.6 new orders | separately: 2 ms one-row write in one zone |
| YugabyteDB, TPC-C [Y2] | 3 x 16 vCPU | 51,344 tpmC | 18 new orders | 39 ms |
| FoundationDB, 90% reads [F6] | 24 c3.8xlarge, 384 processes | 8.2 million operations/s | 21,000 operations | commit 1.5-2.5 ms (48 cores, under 75% load) |
| FoundationDB, writes only [F6] | one E3-1240 core, unreplicated | 20,000/s on SSD, 35,000/s in memory | same | - |
| Silo, TPC-C [R3] | one 32-core machine, no replicas | almost 700,000 tps | 22,000 | - |

TPC-C's think times cap its rate, so those two rows understate raw speed.† We have no checked figure with hardware for ScalarDB, Ignite 3, DynamoDB, TAPIR, Carousel or Accord.
At TiDB's row-and-index rate, 40,000 saves/s would need about 160 vCPU.‡

## 8. Feature table
Cells that sections 1-6 do not back with a source, including most "no" cells, are from memory, not verified.

| Feature | Percolator | TiKV | Cockroach | Yugabyte | FDB | ScalarDB | Ignite 3 | DynamoDB |
|---|---|---|---|---|---|---|---|---|
| Serializable | no | no | yes | option | yes | option | yes | yes |
| ...with real-time order across keys | no | no | no | no | yes | claimed † | unchecked | no |
| Safe with any clock behaviour | yes | no | no | no | yes | yes | no | unchecked |
| Writers never queue on a lock | yes | option | no | option † | yes | yes | no | yes |
| One-round multi-shard commit | no | yes | yes | no | yes | no | no | no |
| One record alone decides | yes | classic only | slow path only | yes | n/a | yes | yes | yes |
| Conflict-free counter in a transaction | no | no | no | no | yes | no | no | no |
| Retry by ID applies once | no | no | no | no | experimental | while the row is kept | no | 10 min |
| Outcome query by ID for applications | no | no | no | no | designed | may say UNKNOWN | no | no |
| Writer may stall beyond 5 s | yes | yes | yes | yes | no | 15 s once prepared | yes | one-shot |
| Written in Java | no | no | no | no | no | yes | yes | closed source |

## 9. What none of the eight has (‡, as far as these sources show)
1. **A final answer for every transaction ID, however late.** Cedarleaf's peak makes 24 million outcomes in 10 minutes and 3.5 billion a day: 111 GB a day at 32 bytes each, before replication.
2. **Commuting updates as intents.** The only one with conflict-free counters has no intents.
3. **Strict serializability without a central sequencer or clock bound, and also a one-round commit.** Accord comes closest, outside this family.
4. **Stalled writers that harm nobody.** Intents block rivals for 3-20 s, or the writer is cut off at 5 s.
5. **A published bound on recovery from tens of thousands of stranded intents.** CockroachDB once needed 171 s to read past 10,000 [C8].
6. **A one-round multi-shard commit decided by a single status record.** Both parallel variants spread the decision over the intents.
7. **Serial order equal to acknowledgment order for overlapping transactions.** Strict serializability orders only those that do not overlap.

## Sources (repository and path, or address)
- **P1** Peng and Dabek, OSDI 2010. Second-hand: taken from an unattributed summary of the paper, which itself was not read in full.
- **T1** pingcap/docs: `optimistic-transaction.md`, `transaction-isolation-levels.md`, `system-variables.md`, `garbage-collection-overview.md`, `tikv-configuration-file.md`, `releases/`. **T7** same repository at 6458e86c: `benchmark/benchmark-sysbench-v6.1.0-vs-v6.0.0.md`.
- **T2** tikv/sig-transaction: `design/async-commit/README.md`. **T3** tikv/tikv, under `src/storage/txn/`: `commands/{check_txn_status,check_secondary_locks,prewrite}.rs`, `actions/prewrite.rs`, `txn_status_cache.rs`.
- **T4** tikv/client-go: `config/client.go`, `error/error.go`, `txnkv/transaction/2pc.go`, `txnkv/txnlock/lock_resolver.go`, `internal/client/client_collapse.go`. **T5** tikv/raft-engine: `README.md`. **T6** https://github.com/tikv/tikv/issues/7364 and https://github.com/tikv/tikv/issues/16620.
- cockroachdb/cockroach: **C1** `docs/RFCS/20180324_parallel_commit.md`; under `pkg/kv/kvserver/`, **C2** `txnrecovery/manager.go`, **C3** `txnwait/queue.go`, **C5** `replica_tscache.go`; **C6** `docs/tla-plus/ParallelCommits/ParallelCommits.tla`; **C9** `docs/RFCS/20160824_quiesce_ranges.md`.
- **C7** CockroachDB source excerpts, paths unconfirmed: `DefaultTxnHeartbeatInterval`, `kv.gc.txn_cleanup_threshold`, `txnWriteBuffer`. **C8** https://github.com/cockroachdb/cockroach/pull/49218.
- cockroachdb/docs: **C4** `src/current/v25.2/architecture/{transaction,replication}-layer.md`; **C10** `src/current/v24.1/performance.md`.
- **Y1** yugabyte/yugabyte-db: `docs/content/stable/architecture/transactions/transactional-io-path.md`. **Y2** https://docs.yugabyte.com/stable/benchmark/tpcc/running-tpcc. **Y3** source excerpt, path and version unconfirmed: flag `durable_wal_write`.
- apple/foundationdb: **F3** `design/idempotency_ids.md`; under `documentation/sphinx/source/`, **F1** `architecture.rst`, **F2** `automatic-idempotency.rst`, **F4** `testing.rst`, **F5** `known-limitations.rst`, **F6** `performance.rst`.
- scalar-labs/scalardb, under `core/src/main/java/com/scalar/db/`: in `transaction/consensuscommit/`, **S1** `CommitHandler.java`, **S2** `RecoveryHandler.java`, **S3** `ConsensusCommitConfig.java` and `SerializableStrategy.java`; **S4** `api/DistributedTransactionManager.java`.
- apache/ignite-3: **I1** `modules/transactions/README.md` (an early design); **I2** `docs/docs/understand/core-concepts/transactions-and-mvcc.md`; **I3** in `modules/transactions`, `OrphanDetector`, `TransactionStateResolver`, `TxRecoveryEngine`, `VolatileTxStateMetaStorage` and their default settings, plus `maxClockSkewMillis`.
- **R6** apache/cassandra: `doc/modules/cassandra/pages/architecture/accord-architecture.adoc`. For all the rest below, only the abstract or opening was read.
- **D1** https://docs.aws.amazon.com/amazondynamodb/latest/developerguide/transaction-apis.html and https://docs.aws.amazon.com/sdk-for-kotlin/api/latest/dynamodb/aws.sdk.kotlin.services.dynamodb.model/-transact-write-items-request/client-request-token.html.
- **D2** Reviews of the ATC 2023 paper: https://muratbuffalo.blogspot.com/2023/08/distributed-transactions-at-scale-in.html, https://www.infoq.com/presentations/dynamodb-transactions/, https://roastidio.us/topic/16641203.
- **J1** https://jepsen.io/analyses/tidb-2.1.7. **J2** https://jepsen.io/analyses/cockroachdb-beta-20160829. **J3** https://jepsen.io/analyses/yugabyte-db-1.1.9 and https://jepsen.io/analyses/yugabyte-db-1.3.1.
- **R1** https://vdocuments.us/building-consistent-transactions-with-inconsistent-replication-distributed-storage.html. **R2** https://www.cs.cornell.edu/~hongbo/publication/carousel/.
- **R3** https://dash.harvard.edu/entities/publication/73120378-ce89-6bd4-e053-0100007fdf3b. **R4** https://dash.harvard.edu/entities/publication/73120379-1f33-6bd4-e053-0100007fdf3b.
- **R5** https://scholar.archive.org/work/hcdza5z6rrggbmyxvme7pqbgce and course notes at https://gitlab.cs.umd.edu/keleher/cmsc818epublicf2021b/-/commit/7a58bc385f8f2eedd568cb877b3ec59270f8e183.
