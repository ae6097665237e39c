package io.cedarleaf.tx.simulation;

import io.cedarleaf.tx.raft.ProtoBuffers;
import io.cedarleaf.tx.raft.RaftMessage;
import io.cedarleaf.tx.server.frame.ChunkHeader;
import io.cedarleaf.tx.server.frame.FrameRecord;
import io.cedarleaf.tx.server.frame.RecordRoute;
import io.cedarleaf.tx.server.proto.ComparisonMessage;
import io.cedarleaf.tx.server.proto.HealthProbe;
import io.cedarleaf.tx.server.proto.LinkMessage;
import io.cedarleaf.tx.server.proto.LossHistoryMessage;
import io.cedarleaf.tx.server.proto.MembershipMessage;
import io.cedarleaf.tx.server.proto.ReplicaReport;
import io.cedarleaf.tx.server.proto.SnapshotMessage;
import io.cedarleaf.tx.transaction.rpc.TransactionMessage;
import java.util.function.Predicate;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * One message in the network. Messages within a node do not pass through the network.
 *
 * @param sourceId a node ID, or a client's ID, which is at least the node count
 * @param message a RaftMessage, TransactionMessage, SnapshotMessage or ReplicaReport between nodes,
 *     the ChunkHeader of a part of a large one, or a client's Request or Response
 * @param record the encoding of a message between nodes
 */
public record Envelope(int sourceId, int targetId, Object message, @Nullable FrameRecord record) {
  /** Returns a filter for the messages of type that satisfy condition. */
  public static <T> Predicate<Envelope> matching(Class<T> type, Predicate<T> condition) {
    return envelope ->
        type.isInstance(envelope.message) && condition.test(type.cast(envelope.message));
  }

  /** Returns the message in record, with the nodes at the two ends of its route. */
  static Envelope createForRecord(int sourceId, int targetId, FrameRecord record) {
    RecordRoute route = record.route();
    return new Envelope(
        route == null ? sourceId : route.originNodeId(),
        route == null ? targetId : route.destinationNodeId(),
        decodeRecord(record),
        new FrameRecord(record.kind(), record.target(), record.body()));
  }

  static Object decodeRecord(FrameRecord record) {
    DirectBuffer body = record.copyBody();
    return switch (record.kind()) {
      case RAFT -> new RaftMessage().wrapBuffer(body);
      case TRANSACTION -> new TransactionMessage().wrap(body);
      case UNKNOWN -> new TransactionMessage().wrap(TestRelease.invertBody(body));
      case SNAPSHOT -> ProtoBuffers.parseMessage(SnapshotMessage.parser(), body);
      case REPLICA_REPORT -> ProtoBuffers.parseMessage(ReplicaReport.parser(), body);
      case HEALTH_PROBE -> ProtoBuffers.parseMessage(HealthProbe.parser(), body);
      case COMPARISON -> ProtoBuffers.parseMessage(ComparisonMessage.parser(), body);
      case CHUNK -> ChunkHeader.readHeader(body);
      case LINK -> ProtoBuffers.parseMessage(LinkMessage.parser(), body);
      case LOSS_HISTORY -> ProtoBuffers.parseMessage(LossHistoryMessage.parser(), body);
      case MEMBERSHIP -> ProtoBuffers.parseMessage(MembershipMessage.parser(), body);
    };
  }
}
