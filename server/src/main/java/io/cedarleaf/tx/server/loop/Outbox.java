package io.cedarleaf.tx.server.loop;

import com.google.protobuf.MessageLite;
import io.cedarleaf.tx.raft.proto.RaftMessage;
import io.cedarleaf.tx.server.proto.Frame;
import io.cedarleaf.tx.server.proto.MembershipMessage;
import io.cedarleaf.tx.server.proto.ReplicaReport;
import io.cedarleaf.tx.server.proto.SnapshotMessage;
import io.cedarleaf.tx.transaction.proto.TransactionMessage;
import java.util.LinkedHashMap;
import java.util.Map;

/** Collects the messages of one turn into one frame for each other node. */
final class Outbox {
  private final LoopContext context;
  private final LoopEnvironment environment;
  private final Map<Integer, PendingFrame> framesByNodeId = new LinkedHashMap<>();

  private static final class PendingFrame {
    final Frame.Builder builder = Frame.newBuilder();
    long sizeBytes;
  }

  Outbox(LoopContext context, LoopEnvironment environment) {
    this.context = context;
    this.environment = environment;
  }

  void send(RaftMessage message) {
    reserveSpace(message.getTargetId(), message).addRaftMessages(message);
  }

  void send(int nodeId, TransactionMessage message) {
    reserveSpace(nodeId, message).addTransactionMessages(message);
  }

  void send(int nodeId, SnapshotMessage message) {
    reserveSpace(nodeId, message).addSnapshotMessages(message);
  }

  void send(int nodeId, ReplicaReport message) {
    reserveSpace(nodeId, message).addReplicaReports(message);
  }

  void send(int nodeId, MembershipMessage message) {
    reserveSpace(nodeId, message).addMembershipMessages(message);
  }

  void flush() {
    framesByNodeId.forEach(this::sendFrame);
    framesByNodeId.clear();
  }

  /** Returns the frame to which message must be added. An oversized message travels alone. */
  private Frame.Builder reserveSpace(int nodeId, MessageLite message) {
    // The message caches its size, which serialization needs anyway.
    int messageBytes = message.getSerializedSize();
    PendingFrame frame = framesByNodeId.computeIfAbsent(nodeId, _ -> new PendingFrame());
    if (frame.sizeBytes > 0 && frame.sizeBytes + messageBytes > context.getOptions().frameBytes()) {
      context.countEvent(LoopEvent.FRAME_SPLIT);
      sendFrame(nodeId, frame);
      frame = new PendingFrame();
      framesByNodeId.put(nodeId, frame);
    }
    frame.sizeBytes += messageBytes;
    return frame.builder;
  }

  private void sendFrame(int nodeId, PendingFrame frame) {
    context.countEvent(LoopEvent.FRAME_SENT);
    environment.sendToNode(nodeId, frame.builder.setSourceNodeId(context.getNodeId()).build());
  }
}
