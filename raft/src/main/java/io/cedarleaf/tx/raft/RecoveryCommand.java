package io.cedarleaf.tx.raft;

import io.cedarleaf.tx.api.proto.RecoveryRequest;
import io.cedarleaf.tx.raft.proto.DataLoss;
import io.cedarleaf.tx.raft.proto.RecoveryReport;

/** An operator's request, the node that has received it, and that node's wall clock at the time. */
record RecoveryCommand(RecoveryRequest request, int nodeId, long epochSeconds) {
  /** Completes an interrupted recovery without an operator, and so trusts no disk. */
  static final RecoveryCommand RESUMPTION =
      new RecoveryCommand(RecoveryRequest.getDefaultInstance(), Memberships.NO_NODE, 0);

  boolean trustsDisk(int replicaNodeId) {
    return request.getTrustAllDisks() || request.getAcceptDataLoss() || replicaNodeId == nodeId;
  }

  boolean isListedAsLost(int replicaNodeId) {
    return request.getLostNodeIdsList().contains(replicaNodeId);
  }

  /** Returns the time of the last loss in report if this command may repeat its cause, or 0. */
  long findLossEpochSeconds(RecoveryReport report) {
    DataLoss loss = report.getMembership().getLastLoss();
    return request.getAcceptDataLoss()
            && request.getLostNodeIdsList().containsAll(loss.getLostNodeIdsList())
        ? loss.getEpochSeconds()
        : 0;
  }
}
