package io.cedarleaf.tx.api;

/** The names of the HTTP and gRPC headers that cedartx defines. */
public final class Headers {
  /** In a request, the only cluster that may execute it. In a response, the node's cluster. */
  public static final String CLUSTER_ID = "cedartx-cluster-id";

  /** In a response while the node is far slower than its peers: cpu, disk or network. */
  public static final String SLOW_RESOURCE = "cedartx-slow-resource";

  private Headers() {}
}
