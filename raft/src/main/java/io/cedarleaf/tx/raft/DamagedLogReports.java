package io.cedarleaf.tx.raft;

import io.cedarleaf.tx.raft.ReplicaProcess.Trust;
import io.cedarleaf.tx.raft.proto.ControlMessage;
import io.cedarleaf.tx.raft.proto.LogPosition;
import java.util.Map;
import java.util.TreeMap;

/**
 * The damaged peers that have reported a newer log since this replica last had a leader. A report
 * has no timeout, because its sender is silent while it reloads or restarts.
 */
final class DamagedLogReports {
  private final Map<Integer, LogPosition> logEndsByNodeId = new TreeMap<>();
  private boolean wasLossAccepted;
  private boolean hasPeerAcceptedLoss;

  boolean hasPeerAcceptedLoss() {
    return hasPeerAcceptedLoss;
  }

  boolean isEmpty() {
    return logEndsByNodeId.isEmpty();
  }

  boolean hasLogNewerThan(LogPosition position) {
    return logEndsByNodeId.values().stream()
        .anyMatch(logEnd -> RaftLog.comparePositions(logEnd, position) > 0);
  }

  void addReport(int nodeId, LogPosition logEnd) {
    logEndsByNodeId.put(nodeId, logEnd);
  }

  void removeReport(int nodeId) {
    logEndsByNodeId.remove(nodeId);
  }

  /** Removes the sender's report if its own loss is accepted, or its log is no longer newer. */
  void observeMessage(RaftMessage message) {
    hasPeerAcceptedLoss |= message.getTrust() == Trust.DATA_LOSS_ACCEPTED;
    ControlMessage control = message.getControl();
    if (message.getTrust() == Trust.DATA_LOSS_ACCEPTED
        || (control.hasVoteGrant() && !control.getVoteGrant().getHasNewerLog())) {
      removeReport(message.getSourceId());
    }
  }

  /** A repeated acceptance discards all reports. A sender that still runs repeats its report. */
  void recordAcceptedLoss() {
    // mutation raft-accepted-loss-repeated: replace condition with `wasLossAccepted ||
    // !logEndsByNodeId.isEmpty()`
    if (wasLossAccepted) {
      logEndsByNodeId.clear();
    }
    wasLossAccepted = true;
  }

  void clear() {
    logEndsByNodeId.clear();
    wasLossAccepted = false;
    hasPeerAcceptedLoss = false;
  }
}
