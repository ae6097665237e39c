# P2: `import --if-different overwrite` could not replace a lost value

- **Found by** an independent tester of the operator's tools, a model; the rest (KB28) by an earlier review.
- **How it showed.** The import stopped with `VALUE_LOST` at every rerun. A backup with `--skip-lost-values` did not record what it omitted, and missed a log in its count if that log's last page was lost. The warning of `cluster trust-disks` did not count empty replicas.
- **Cause.** The read that compares a batch's keys treated the refusal as fatal. The backup only printed the keys, and counted a log at its part without a cursor.
- **Fix.** Import halves the read until it has the key, and treats a lost value as other content. The manifest lists the omitted keys, `LogTerminator` ends such a log, and the warning has the count.
- **Tests.** `LostValueTest`, `LogTerminatorTest` and `OperatorTest.endsTheStallAfterAPowerCutWithOneCommand`.
- **Cost.** A manifest with omitted values has format version 2, which earlier releases refuse.
