package io.cedarleaf.tx.model;

/** All steps of one transaction on one shard. index counts only validation entries. */
record Intent(int attempt, int index, int minCommitTimestamp) {}
