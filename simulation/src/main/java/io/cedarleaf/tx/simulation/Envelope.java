package io.cedarleaf.tx.simulation;

import com.google.protobuf.Message;
import java.util.function.Predicate;

/**
 * One message in the network. Messages within a node do not pass through the network.
 *
 * @param sourceId a node ID, or a client's ID, which is at least the node count
 * @param message a RaftMessage, TransactionMessage, SnapshotMessage or ReplicaReport between nodes,
 *     or a client's Request or Response
 */
public record Envelope(int sourceId, int targetId, Message message) {
  /** Returns a filter for the messages of type that satisfy condition. */
  public static <T extends Message> Predicate<Envelope> matching(
      Class<T> type, Predicate<T> condition) {
    return envelope ->
        type.isInstance(envelope.message) && condition.test(type.cast(envelope.message));
  }
}
