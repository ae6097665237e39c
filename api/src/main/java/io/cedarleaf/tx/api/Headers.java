package io.cedarleaf.tx.api;

/** The names of the HTTP and gRPC headers that cedartx defines. */
public final class Headers {
  /** In a request, the only cluster that may execute it. In a response, the node's cluster. */
  public static final String CLUSTER_ID = "cedartx-cluster-id";

  /** In a response while the node is far slower than its peers: cpu, disk or network. */
  public static final String SLOW_RESOURCE = "cedartx-slow-resource";

  /** In an ExecuteStream call: asks for empty batches while a request message arrives slowly. */
  public static final String UPLOAD_PROGRESS = "cedartx-upload-progress";

  /** In an HTTP request with a body, names its upload. In a GET request, asks about that upload. */
  public static final String UPLOAD_ID = "cedartx-upload-id";

  /** In the response to such a GET request: the time since the upload's last bytes arrived. */
  public static final String UPLOAD_IDLE_MILLIS = "cedartx-upload-idle-millis";

  /** In an admin call, the member that executes it. Any other member relays the call. */
  public static final String NODE_ID = "cedartx-node-id";

  /** Beside NODE_ID: a third member through which the call is relayed, to avoid a cut link. */
  public static final String VIA_NODE_ID = "cedartx-via-node-id";

  /** In the trailers of a relayed call: the machine of NODE_ID refused the connection. */
  public static final String NODE_DOWN = "cedartx-node-down";

  private Headers() {}
}
