package io.cedarleaf.tx.server.loop;

import io.cedarleaf.tx.api.Sharding;
import io.cedarleaf.tx.raft.proto.RaftMessage;
import io.cedarleaf.tx.server.membership.MapAgent;
import io.cedarleaf.tx.server.proto.ComparisonMessage;
import io.cedarleaf.tx.server.proto.Frame;
import io.cedarleaf.tx.server.proto.MembershipMessage;
import io.cedarleaf.tx.server.proto.ReplicaReport;
import io.cedarleaf.tx.server.proto.SnapshotMessage;
import io.cedarleaf.tx.transaction.TransactionService;
import io.cedarleaf.tx.transaction.proto.TransactionMessage;
import java.util.Map;

/**
 * Passes each message of a received frame to its part of this loop, or to the loop that owns it.
 */
final class FrameRouter {
  private final LoopIdentity identity;
  private final LoopContext context;
  private final SiblingFrames siblingFrames;
  private final Map<Integer, ReplicaDriver> replicasByGroup;
  private final TransactionService transactions;
  private final SnapshotSender snapshotSender;
  private final SnapshotReceiver snapshotReceiver;
  private final MapAgent mapAgent;
  private final ReplicaComparator comparator;

  FrameRouter(
      LoopContext context,
      LoopEnvironment environment,
      Map<Integer, ReplicaDriver> replicasByGroup,
      TransactionService transactions,
      SnapshotSender snapshotSender,
      SnapshotReceiver snapshotReceiver,
      MapAgent mapAgent,
      ReplicaComparator comparator) {
    this.context = context;
    this.replicasByGroup = replicasByGroup;
    this.transactions = transactions;
    this.snapshotSender = snapshotSender;
    this.snapshotReceiver = snapshotReceiver;
    this.mapAgent = mapAgent;
    this.comparator = comparator;
    identity = context.getIdentity();
    siblingFrames = new SiblingFrames(context, environment);
  }

  /** Until this loop has started, its own messages are dropped, and only the others are routed. */
  void routeFrame(Frame frame, boolean started) {
    Map<Integer, ReplicaDriver> replicas = started ? replicasByGroup : Map.of();
    int sourceId = frame.getSourceNodeId();
    for (RaftMessage message : frame.getRaftMessagesList()) {
      ReplicaDriver replica = replicas.get(message.getGroup());
      if (replica != null) {
        replica.getRaft().receive(message);
        replica.markRaftChanged();
      } else if (!identity.ownsGroup(message.getGroup())) {
        getSiblingFrame(message.getGroup()).addRaftMessages(message);
      }
    }
    for (TransactionMessage message : frame.getTransactionMessagesList()) {
      int loopIndex = identity.getTargetLoopIndex(message);
      if (loopIndex != identity.loopIndex()) {
        siblingFrames.getFrame(loopIndex).addTransactionMessages(message);
      } else if (started) {
        transactions.receive(sourceId, message);
      }
    }
    for (SnapshotMessage message : frame.getSnapshotMessagesList()) {
      ReplicaDriver replica = replicas.get(message.getGroup());
      if (!identity.ownsGroup(message.getGroup())) {
        getSiblingFrame(message.getGroup()).addSnapshotMessages(message);
      } else if (message.hasStatus()) {
        snapshotSender.receiveStatus(message);
      } else if (replica != null) {
        snapshotReceiver.receive(replica, sourceId, message);
      }
    }
    for (ReplicaReport report : frame.getReplicaReportsList()) {
      ReplicaDriver replica = replicas.get(report.getGroup());
      if (replica != null) {
        replica.receiveReport(sourceId, report);
      } else if (!identity.ownsGroup(report.getGroup())) {
        getSiblingFrame(report.getGroup()).addReplicaReports(report);
      }
    }
    for (ComparisonMessage message : frame.getComparisonMessagesList()) {
      int group = message.getRound().getGroup();
      ReplicaDriver replica = replicas.get(group);
      if (replica != null) {
        comparator.receiveMessage(replica, sourceId, message);
      } else if (!identity.ownsGroup(group)) {
        getSiblingFrame(group).addComparisonMessages(message);
      }
    }
    for (MembershipMessage message : frame.getMembershipMessagesList()) {
      int group = Sharding.getMetadataGroup(context.getMap());
      if (!identity.ownsGroup(group)) {
        getSiblingFrame(group).addMembershipMessages(message);
      } else if (started) {
        mapAgent.receive(sourceId, message);
      }
    }
    siblingFrames.flush(sourceId);
  }

  private Frame.Builder getSiblingFrame(int group) {
    return siblingFrames.getFrame(identity.getLoopIndexOf(group));
  }
}
