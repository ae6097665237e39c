package io.cedarleaf.tx.api;

/** The names of the HTTP and gRPC headers that cedartx defines. */
public final class Headers {
  /** In a request, the only cluster that may execute it. In a response, the node's cluster. */
  public static final String CLUSTER_ID = "cedartx-cluster-id";

  /** In a response while the node is far slower than its peers: cpu, disk or network. */
  public static final String SLOW_RESOURCE = "cedartx-slow-resource";

  /** In an HTTP response while the node gets no answer from the timestamp oracle. */
  public static final String ISOLATED = "cedartx-isolated";

  /** In the HTTP response to a forwarded request: SHARD/SHARD_COUNT and its leader's HOST:PORT. */
  public static final String LEADER = "cedartx-leader";

  /** In a gRPC call: the size above which a result is replaced with Response.result_withheld. */
  public static final String MAX_RESULT_BYTES = "cedartx-max-result-bytes";

  /** In a gRPC call: results may have a {@link ValueEnvelope}. A node that agrees repeats it. */
  public static final String ENVELOPES = "cedartx-envelopes";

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
