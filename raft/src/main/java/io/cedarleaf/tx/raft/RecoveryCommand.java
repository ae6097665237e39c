package io.cedarleaf.tx.raft;

import io.cedarleaf.tx.api.proto.RecoveryRequest;

/** An operator's request, the node that has received it, and that node's wall clock at the time. */
record RecoveryCommand(RecoveryRequest request, int nodeId, long epochSeconds) {
  /**
   * Completes an interrupted recovery without an operator, and so trusts no disk. It ignores the
   * clock, so that it does not overtake a later recovery by other replicas.
   */
  static final RecoveryCommand RESUMPTION =
      new RecoveryCommand(RecoveryRequest.getDefaultInstance(), Memberships.NO_NODE, 0);

  boolean trustsDisk(int replicaNodeId) {
    return request.getTrustAllDisks() || request.getAcceptDataLoss() || replicaNodeId == nodeId;
  }

  boolean isListedAsLost(int replicaNodeId) {
    return request.getLostNodeIdsList().contains(replicaNodeId);
  }
}
