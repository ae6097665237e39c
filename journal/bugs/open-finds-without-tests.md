# Open finds without a test

Independent testers of the fixes, all models, showed these on real processes. The causes are from reading. No fix has been tried, and each still needs an
expected-failure test and a file of its own.

| ID | Trigger and result | Cause | Fix to try |
|---|---|---|---|
| L27 | Two nodes commit while the third is down. During one start of both, all reads in `loop-0/log/` fail with `EIO`. On healthy disks 0 of 50 values remain. Also in 0.4.0 | `LogRecovery` takes an unreadable `log.end` for a missing one, and `prepareDirectory` and the next segment store a cut size | Refuse that start before any write |
| L28 | On a single node, two reads of a table file fail between a blob relocation and the next flush. 0 of 20 values remain. Also in 0.4.0 | `BlobStore.flush` deletes retired files after flushing a generation that lacks the group | Delete no retired file while a group is missing |
| L25 | A voter is down for 30 s during a move's comparison, and the leader has a wrong row. The last correct copy is erased | The demotion skips the check, and `removeVoter` does not ask for one | Skip it only if the demoted voter is no target |
| X13 | Four failed reads of table files in a row halt the node | A failed read of the new generation in `RocksStore.ingestFile` escapes `GenerationCopier.copyGroups` | Repeat the copy |
| H26 | Twenty commits of 1 MiB wait 20 s for a shard without a majority. One on a healthy shard ends as `UNKNOWN`. From the fix of X10 | `RemoteCallLimit` has one limit for all homes, and counts waiting calls and each resend | |
| H28 | A proxy discards one connection's bytes. A large commit is not resent. From the fix of H4 | Answers on a second connection renew `Node.uploadNanos`. In TypeScript, the upload allowance leaves no time for a resend | Require the upload to advance |
| H29 | Of 800 concurrent HTTP reads of 60,000 bytes, up to a third are refused. From the fix of X2 | `HttpApi.chargeResponse` charges 12 times the size until the network thread formats the response | |
| P11 | With 512 MiB of heap, 10,000 adds with items of 2,800 bytes are refused when staged in parts. Also in 0.4.0 | The transaction's own steps fill the share that `tryReserveStaging` tests | Subtract them |

Seen once, in one of two runs: deletes alone on a nearly full single node (400 MiB, item names of 200 bytes) ended in `ENOSPC` and exit code 70. The fix of H2 may be the cause.

The same testers found two assertions weaker after the metrics fix: `SecureClusterTest` no longer checks the status of an authorized request in one test, and
`LargeResponseTest` compares the heap with 128 MiB instead of the charge.

## The second reading of the arguments that no fix exists

| Bug | Verdict |
|---|---|
| L24 | It holds for block-level snapshots and memory images. Left to try: record inode numbers and birth times to recognize file-level copies, record the durable index outside the data directory, and count a voter that is behind the other's commits as lost |
| W25 | The histories match. Refusing the old clients' staging is left, if a node can identify it |
| W26 | Refuted for the usual case: a foreign cluster's map does not list the silent endpoints, so the client can refuse to bind |
| W33 | A fix is left for clusters that were never restored: test the residue above the first tick that has one |
