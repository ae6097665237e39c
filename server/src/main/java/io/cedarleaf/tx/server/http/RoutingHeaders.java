package io.cedarleaf.tx.server.http;

import com.linecorp.armeria.server.ServiceRequestContext;
import io.cedarleaf.tx.api.Headers;
import io.cedarleaf.tx.api.proto.ClusterMap;
import io.cedarleaf.tx.api.proto.LeaderHint;

/** The response headers from which an HTTP client chooses the node for its next request. */
public final class RoutingHeaders {
  private RoutingHeaders() {}

  public static void setIsolated(ServiceRequestContext context, boolean isolated) {
    if (isolated) {
      context.setAdditionalResponseHeader(Headers.ISOLATED, "true");
    }
  }

  /** Sets nothing if the leader is unknown, or has joined after map was published. */
  static void setLeader(ServiceRequestContext context, LeaderHint hint, ClusterMap map) {
    if (hint.getNodeId() >= 0 && hint.getNodeId() < map.getNodesCount()) {
      String address = map.getNodes(hint.getNodeId()).getClientAddress();
      context.setAdditionalResponseHeader(
          Headers.LEADER, hint.getShard() + "/" + map.getShardsCount() + " " + address);
    }
  }
}
