package io.cedarleaf.tx.api;

/** The names of the HTTP and gRPC headers that cedartx defines. */
public final class Headers {
  /** In a request, the only cluster that may execute it. In a response, the node's cluster. */
  public static final String CLUSTER_ID = "cedartx-cluster-id";

  private Headers() {}
}
