package io.cedarleaf.tx.workload;

import io.cedarleaf.tx.api.ShardMap;
import io.cedarleaf.tx.client.CedartxClient;

/** What the parts of one generator share. */
record RunContext(
    WorkloadOptions options,
    Requester requester,
    DataSet dataSet,
    SaveTable saveTable,
    Violations violations,
    ShardMap shardMap) {
  CedartxClient client() {
    return requester.getClient();
  }

  RunContext withRequester(Requester replacement) {
    return new RunContext(options, replacement, dataSet, saveTable, violations, shardMap);
  }
}
