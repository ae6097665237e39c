package io.cedarleaf.tx.server.http;

import com.linecorp.armeria.common.HttpRequest;
import com.linecorp.armeria.common.HttpResponse;
import com.linecorp.armeria.server.DecoratingHttpServiceFunction;
import com.linecorp.armeria.server.HttpService;
import com.linecorp.armeria.server.ServiceRequestContext;
import io.cedarleaf.tx.api.Headers;
import io.cedarleaf.tx.api.proto.RefusalCode;
import io.cedarleaf.tx.server.json.HttpResponses;
import io.cedarleaf.tx.server.json.JsonReader;
import java.util.function.Supplier;

/**
 * Refuses each call that names another cluster, before its body is read, and names this node's
 * cluster in each response. A gRPC stream needs only one check, since a process never changes its
 * cluster.
 *
 * @param clusterIdSupplier returns the empty string until the node belongs to a cluster
 */
public record ClusterIdGuard(Supplier<String> clusterIdSupplier)
    implements DecoratingHttpServiceFunction {
  static final String NO_CLUSTER_MESSAGE = "the node is starting, and belongs to no cluster yet";

  @Override
  public HttpResponse serve(
      HttpService delegate, ServiceRequestContext context, HttpRequest request) throws Exception {
    String clusterId = clusterIdSupplier.get();
    if (!clusterId.isEmpty()) {
      context.setAdditionalResponseHeader(Headers.CLUSTER_ID, clusterId);
    }
    String expectedId = request.headers().get(Headers.CLUSTER_ID);
    if (expectedId != null && clusterId.isEmpty()) {
      return HttpResponses.refuseCall(request, RefusalCode.UNAVAILABLE, NO_CLUSTER_MESSAGE);
    }
    // mutation client-cluster-id-header: replace `!expectedId.equals(clusterId)` with
    // `expectedId.isEmpty()`
    if (expectedId != null && !expectedId.equals(clusterId)) {
      return HttpResponses.refuseCall(
          request,
          RefusalCode.WRONG_CLUSTER,
          "the request is for cluster %s, but %s belongs to cluster %s; correct the endpoint or, after a restore, use the new cluster ID"
              .formatted(JsonReader.abbreviateText(expectedId), request.authority(), clusterId));
    }
    return delegate.serve(context, request);
  }
}
