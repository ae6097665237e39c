package io.cedarleaf.tx.workload;

import io.cedarleaf.tx.client.CedartxClient;

/** What the parts of one generator share. */
record RunContext(
    WorkloadOptions options,
    CedartxClient client,
    Requester requester,
    DataSet dataSet,
    SaveTable saveTable,
    Violations violations,
    int shardCount) {
  RunContext withClient(CedartxClient replacement) {
    return new RunContext(
        options, replacement, requester, dataSet, saveTable, violations, shardCount);
  }
}
