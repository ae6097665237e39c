package io.cedarleaf.tx.simulation;

import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.proto.Response;
import io.cedarleaf.tx.client.Transport;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The connections of one client. */
final class SimulatedTransport implements Transport {
  private final SimulatedCluster cluster;
  private final int hostId;
  private final List<String> endpoints;
  private final BitSet connectedNodeIds = new BitSet();
  private @Nullable Listener listener;

  SimulatedTransport(SimulatedCluster cluster, int hostId) {
    this.cluster = cluster;
    this.hostId = hostId;
    this.endpoints =
        cluster.getNodes().stream()
            .map(node -> ClusterConfig.describeNode(node.getId()).getClientAddress())
            .toList();
  }

  /** Includes the nodes that have yet to join, because they may replace all current members. */
  List<String> getEndpoints() {
    return cluster.getNodes().stream()
        .filter(node -> node.isMember() || node.getId() >= cluster.getMap().getNodesCount())
        .map(node -> endpoints.get(node.getId()))
        .toList();
  }

  @Override
  public void start(Listener newListener) {
    listener = newListener;
  }

  @Override
  public void send(String endpoint, List<Request> requests) {
    int nodeId = endpoints.indexOf(endpoint);
    connectedNodeIds.set(nodeId);
    requests.forEach(request -> cluster.getNetwork().sendPacket(hostId, nodeId, request));
  }

  void receiveResponse(int nodeId, Response response) {
    Objects.requireNonNull(listener).onResponses(endpoints.get(nodeId), List.of(response));
  }

  void resetConnection(int nodeId) {
    if (connectedNodeIds.get(nodeId)) {
      connectedNodeIds.clear(nodeId);
      Objects.requireNonNull(listener).onDisconnected(endpoints.get(nodeId), "connection reset");
    }
  }
}
