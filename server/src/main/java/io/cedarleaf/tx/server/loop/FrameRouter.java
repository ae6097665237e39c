package io.cedarleaf.tx.server.loop;

import io.cedarleaf.tx.raft.ProtoBuffers;
import io.cedarleaf.tx.raft.RaftMessage;
import io.cedarleaf.tx.server.membership.MapAgent;
import io.cedarleaf.tx.server.proto.ComparisonMessage;
import io.cedarleaf.tx.server.proto.MembershipMessage;
import io.cedarleaf.tx.server.proto.ReplicaReport;
import io.cedarleaf.tx.server.proto.SnapshotMessage;
import io.cedarleaf.tx.server.transport.FrameReader;
import io.cedarleaf.tx.server.transport.RecordKind;
import io.cedarleaf.tx.transaction.TransactionService;
import io.netty.buffer.ByteBuf;
import java.util.Map;
import org.agrona.DirectBuffer;

/**
 * Passes each message of a received frame to its part of this loop, or to the loop that owns it.
 */
final class FrameRouter {
  private final LoopIdentity identity;

  private final LocalFrames forwardedFrames;
  private final Outbox outbox;
  private final RaftMessage raftMessage = new RaftMessage();
  private final FrameReader reader = new FrameReader();
  private final Map<Integer, ReplicaDriver> replicasByGroup;
  private final TransactionService transactions;
  private final SnapshotSender snapshotSender;
  private final SnapshotReceiver snapshotReceiver;
  private final MapAgent mapAgent;
  private final ReplicaComparator comparator;

  FrameRouter(
      LoopContext context,
      LoopEnvironment environment,
      Outbox outbox,
      Map<Integer, ReplicaDriver> replicasByGroup,
      TransactionService transactions,
      SnapshotSender snapshotSender,
      SnapshotReceiver snapshotReceiver,
      MapAgent mapAgent,
      ReplicaComparator comparator) {
    this.outbox = outbox;
    this.replicasByGroup = replicasByGroup;
    this.transactions = transactions;
    this.snapshotSender = snapshotSender;
    this.snapshotReceiver = snapshotReceiver;
    this.mapAgent = mapAgent;
    this.comparator = comparator;
    identity = context.getIdentity();
    forwardedFrames = new LocalFrames(context, environment);
  }

  /** Until this loop has started, its own messages are dropped, and only the others are routed. */
  void routeFrame(ByteBuf frame, boolean started) {
    reader.wrapFrame(frame);
    int sourceId = reader.getSourceNodeId();
    outbox.observeFrame(sourceId, reader.getIntervalMicros());
    while (reader.readRecord()) {
      // A reply to an earlier start with more loops may name a loop that no longer exists. Any loop
      // then discards it, as it knows no such call.
      int target = reader.getTarget();
      DirectBuffer body = reader.getBody();
      if (!identity.ownsGroup(target)) {
        forwardedFrames
            .reserveRecord(reader.getKind(), target, body.capacity())
            .putBytes(0, body, 0, body.capacity());
      } else if (started) {
        deliverRecord(sourceId, reader.getKind(), target, body);
      }
    }
    forwardedFrames.sendSiblingFrames(sourceId);
  }

  private void deliverRecord(int sourceId, RecordKind kind, int target, DirectBuffer body) {
    ReplicaDriver replica = kind == RecordKind.TRANSACTION ? null : replicasByGroup.get(target);
    switch (kind) {
      case TRANSACTION -> transactions.receive(sourceId, body, 0, body.capacity());
      case MEMBERSHIP ->
          mapAgent.receive(sourceId, ProtoBuffers.parseMessage(MembershipMessage.parser(), body));
      case RAFT -> {
        if (replica != null) {
          replica.getRaft().receive(raftMessage.wrapBuffer(body));
          replica.markRaftChanged();
        }
      }
      case SNAPSHOT -> {
        SnapshotMessage message = ProtoBuffers.parseMessage(SnapshotMessage.parser(), body);
        if (message.hasStatus()) {
          snapshotSender.receiveStatus(message);
        } else if (replica != null) {
          snapshotReceiver.receive(replica, sourceId, message);
        }
      }
      case REPLICA_REPORT -> {
        if (replica != null) {
          replica.receiveReport(sourceId, ProtoBuffers.parseMessage(ReplicaReport.parser(), body));
        }
      }
      case COMPARISON -> {
        if (replica != null) {
          comparator.receiveMessage(
              replica, sourceId, ProtoBuffers.parseMessage(ComparisonMessage.parser(), body));
        }
      }
    }
  }
}
