package io.cedarleaf.tx.raft;

import io.cedarleaf.tx.raft.ReplicaProcess.Trust;
import io.cedarleaf.tx.raft.proto.ControlMessage;
import java.util.Set;
import java.util.TreeSet;

/**
 * The damaged peers that have reported a newer log since this replica last had a leader. A report
 * has no timeout, because its sender is silent while it reloads or restarts.
 */
final class DamagedLogReports {
  private final Set<Integer> nodeIds = new TreeSet<>();
  private boolean wasLossAccepted;

  boolean isEmpty() {
    return nodeIds.isEmpty();
  }

  void addReport(int nodeId) {
    nodeIds.add(nodeId);
  }

  void removeReport(int nodeId) {
    nodeIds.remove(nodeId);
  }

  /** Removes the sender's report if its own loss is accepted, or its log is no longer newer. */
  void observeMessage(RaftMessage message) {
    ControlMessage control = message.getControl();
    if (message.getTrust() == Trust.DATA_LOSS_ACCEPTED
        || (control.hasVoteGrant() && !control.getVoteGrant().getHasNewerLog())) {
      removeReport(message.getSourceId());
    }
  }

  /** A repeated acceptance discards all reports. A sender that still runs repeats its report. */
  void recordAcceptedLoss() {
    if (wasLossAccepted) {
      nodeIds.clear();
    }
    wasLossAccepted = true;
  }

  void clear() {
    nodeIds.clear();
    wasLossAccepted = false;
  }
}
