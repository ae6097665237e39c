package io.cedarleaf.tx.client;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.cedarleaf.tx.client.Transport.SerializedRequest;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Collects the serialized requests of one scheduler task into one batch for each node. For a node
 * that has asked for a delay between batches, it collects those of that time.
 */
final class Outbox {
  /** A batch goes this much early rather than have a timer of its own. */
  private static final long TIMER_SLACK_NANOS = 500_000;

  private final ClientEnvironment environment;
  private final Map<Connection.Kind, Transport> transports = new EnumMap<>(Connection.Kind.class);
  private final List<Node> nodesToFlush = new ArrayList<>();
  private boolean timerScheduled;

  Outbox(ClientEnvironment environment, Supplier<String> clusterIdSupplier) {
    this.environment = environment;
    transports.put(Connection.Kind.MAIN, environment.transport());
    for (Connection.Kind kind : List.of(Connection.Kind.UPLOAD, Connection.Kind.DOWNLOAD)) {
      Transport transport = environment.transport().createTransferTransport(clusterIdSupplier);
      if (transport != null) {
        transports.put(kind, transport);
      }
    }
  }

  void startTransports(Function<Connection.Kind, Transport.Listener> listenerFactory) {
    transports.forEach((kind, transport) -> transport.start(listenerFactory.apply(kind)));
  }

  Connection chooseConnection(Node node, Call call) {
    return transports.containsKey(call.connectionKind)
        ? node.getConnection(call.connectionKind)
        : node.main;
  }

  /** callNumber is 0 if request belongs to no call. Only a main connection has batches. */
  void addRequest(Connection connection, ByteString request, long callNumber) {
    Node node = connection.node;
    var serialized = new SerializedRequest(request, callNumber);
    if (!connection.isMain()) {
      getTransport(connection).sendSerialized(node.endpoint, List.of(serialized));
      return;
    }
    if (node.unsentRequests.isEmpty()) {
      nodesToFlush.add(node);
    }
    node.unsentRequests.add(serialized);
  }

  /** Sends the batches that are due, and schedules the others. */
  void flush() {
    if (nodesToFlush.isEmpty()) {
      return;
    }
    long nowNanos = environment.clock().getNanoTime();
    for (Node node : nodesToFlush) {
      if (node.batchDelayNanos == 0
          || nowNanos - node.batchSentNanos >= node.batchDelayNanos - TIMER_SLACK_NANOS) {
        environment.transport().sendSerialized(node.endpoint, List.copyOf(node.unsentRequests));
        node.unsentRequests.clear();
        node.batchSentNanos = nowNanos;
      }
    }
    nodesToFlush.removeIf(node -> node.unsentRequests.isEmpty());
    if (!nodesToFlush.isEmpty() && !timerScheduled) {
      timerScheduled = true;
      environment.scheduler().schedule(2 * TIMER_SLACK_NANOS, this::runTimer);
    }
  }

  /** Drops the unsent requests. */
  void clear() {
    nodesToFlush.forEach(node -> node.unsentRequests.clear());
    nodesToFlush.clear();
  }

  /** Drops the unsent requests for node, whose next connection may reach another cluster. */
  void discardRequests(Node node) {
    node.unsentRequests.clear();
    nodesToFlush.remove(node);
  }

  /** Discards connection without telling the listener. */
  void disconnect(Connection connection) {
    getTransport(connection).disconnect(connection.node.endpoint);
  }

  /** Drops the unsent requests, and discards all connections. */
  void close() {
    clear();
    transports.values().forEach(Transport::close);
  }

  private Transport getTransport(Connection connection) {
    return requireNonNull(transports.get(connection.kind));
  }

  private void runTimer() {
    timerScheduled = false;
    flush();
  }
}
