package io.cedarleaf.tx.server.transport;

import com.google.common.base.Throwables;
import io.cedarleaf.tx.api.RootCauses;
import io.cedarleaf.tx.api.proto.ClusterMap;
import io.cedarleaf.tx.api.proto.MemberState;
import io.cedarleaf.tx.api.proto.NodeDescriptor;
import io.netty.handler.ssl.SslClosedEngineException;
import io.netty.handler.ssl.SslHandshakeTimeoutException;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Function;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * Opens new connections to the members in rotation. An open connection outlives the certificates
 * that it was opened with, and so hides that a restart would fail. Thread-safe.
 */
final class HandshakeProbe {
  static final int INTERVAL_MILLIS = 2_000;

  /** A fault of one node's files fails all of its handshakes, so a few examples suffice. */
  private static final int MAX_FAILURE_COUNT = 4;

  private final Function<String, CompletableFuture<?>> connector;
  private final Map<Integer, String> failures = new ConcurrentSkipListMap<>();
  private int nextOffset;

  /** connector takes a peer address, and must complete or fail in bounded time. */
  HandshakeProbe(Function<String, CompletableFuture<?>> connector) {
    this.connector = connector;
  }

  /** Returns the TLS error of each node, by ID, whose last probe had one. */
  Map<Integer, String> getFailures() {
    return failures;
  }

  /** Probes the next member after ownId, and each one whose last probe failed. */
  synchronized void probeMembers(ClusterMap map, int ownId) {
    int nodeCount = map.getNodesCount();
    if (nodeCount > 1) {
      nextOffset = nextOffset % (nodeCount - 1) + 1;
      failures.keySet().forEach(nodeId -> probeMember(map.getNodes(nodeId)));
      probeMember(map.getNodes((ownId + nextOffset) % nodeCount));
    }
  }

  private void probeMember(NodeDescriptor node) {
    if (node.getState() == MemberState.DECOMMISSIONED) {
      failures.remove(node.getNodeId());
      return;
    }
    var _ =
        connector
            .apply(node.getPeerAddress())
            .whenComplete((_, failure) -> recordResult(node.getNodeId(), failure));
  }

  private void recordResult(int nodeId, @Nullable Throwable failure) {
    if (failure == null || !isTlsRefusal(failure)) {
      failures.remove(nodeId);
    } else if (failures.size() < MAX_FAILURE_COUNT) {
      failures.put(nodeId, RootCauses.describeRootCause(failure));
    }
  }

  /** Silence and a closed connection are faults that the replicas report by themselves. */
  private static boolean isTlsRefusal(Throwable failure) {
    return Throwables.getCausalChain(failure).stream()
        .anyMatch(
            cause ->
                cause instanceof SSLException
                    && !(cause instanceof SslHandshakeTimeoutException
                        || cause instanceof SslClosedEngineException));
  }
}
