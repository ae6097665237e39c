package io.cedarleaf.tx.server.monitoring;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.base.Throwables;
import com.google.protobuf.InvalidProtocolBufferException;
import com.linecorp.armeria.client.WebClient;
import io.cedarleaf.tx.api.Headers;
import io.cedarleaf.tx.api.proto.CedartxAdminGrpc;
import io.cedarleaf.tx.api.proto.ClusterMap;
import io.cedarleaf.tx.api.proto.MemberState;
import io.cedarleaf.tx.api.proto.NodeDescriptor;
import io.cedarleaf.tx.api.proto.NodeStatus;
import io.cedarleaf.tx.server.proto.AdminCall;
import io.cedarleaf.tx.server.proto.AdminResult;
import io.cedarleaf.tx.server.proto.NodeReport;
import io.cedarleaf.tx.server.transport.PeerServer;
import java.io.UncheckedIOException;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Asks one node for its report. If it stays silent, this also tries the routes on which the status
 * command would reach it: through a third node, and on its client port. Thread-safe.
 */
final class NodeQuery {
  /** The part of the timeout that remains for the other routes. */
  private static final long DETOUR_MILLIS = 1_000;

  final NodeDescriptor node;
  private final ClusterMap map;
  private final PeerServer peers;
  private final CompletableFuture<Void> completion = new CompletableFuture<>();
  volatile @Nullable NodeReport report;
  volatile @Nullable NodeStatus status;

  /** No process listens on the peer port, or another node does. */
  volatile boolean isDown;

  volatile boolean answersClients;

  NodeQuery(NodeDescriptor node, ClusterMap map, PeerServer peers) {
    this.node = node;
    this.map = map;
    this.peers = peers;
  }

  /** The result completes within timeoutMillis, and never fails. */
  CompletableFuture<Void> awaitReport(CompletableFuture<NodeReport> request, long timeoutMillis) {
    var _ = request.whenComplete(this::receiveReport);
    CompletableFuture.delayedExecutor(timeoutMillis - DETOUR_MILLIS, MILLISECONDS)
        .execute(
            () -> {
              if (!completion.isDone() && node.getNodeId() != peers.getNodeId()) {
                requestRelayedStatus();
                probeClientPort();
              }
            });
    return completion.completeOnTimeout(null, timeoutMillis, MILLISECONDS);
  }

  private void receiveReport(@Nullable NodeReport answer, @Nullable Throwable failure) {
    if (answer != null
        && answer.getClusterId().equals(map.getClusterId())
        && answer.getStatus().getNodeId() == node.getNodeId()) {
      report = answer;
      status = answer.getStatus();
      completion.complete(null);
    } else if (failure == null || PeerServer.isRefusal(Throwables.getRootCause(failure))) {
      isDown = true;
      completion.complete(null);
    }
  }

  private void requestRelayedStatus() {
    var call =
        AdminCall.newBuilder()
            .setNodeId(node.getNodeId())
            .setMethodName(CedartxAdminGrpc.getGetNodeStatusMethod().getFullMethodName())
            .build();
    IntStream.range(1, map.getNodesCount())
        .map(offset -> (node.getNodeId() + offset) % map.getNodesCount())
        .filter(id -> id != peers.getNodeId())
        .filter(id -> map.getNodes(id).getState() != MemberState.DECOMMISSIONED)
        .findFirst()
        .ifPresent(
            relayId -> {
              CompletableFuture<AdminResult> result = peers.sendAdminCall(relayId, call);
              var _ = result.thenAccept(this::receiveRelayedStatus);
              var _ = completion.thenRun(() -> result.cancel(false));
            });
  }

  private void receiveRelayedStatus(AdminResult result) {
    if (result.getStatusCode() == 0) {
      try {
        status = NodeStatus.parseFrom(result.getResponse());
      } catch (InvalidProtocolBufferException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  /** /livez needs no token, and so does not send the viewer's to another node. */
  private void probeClientPort() {
    var _ =
        WebClient.builder("h1c://" + node.getClientAddress())
            .responseTimeoutMillis(DETOUR_MILLIS)
            .build()
            .get("/livez")
            .aggregate()
            .thenAccept(
                response ->
                    answersClients =
                        map.getClusterId().equals(response.headers().get(Headers.CLUSTER_ID)));
  }
}
