package io.cedarleaf.tx.transaction.gateway;

/** Receives the responses to client requests. One sink may serve many requests. */
public interface ResponseSink {
  /** The response is valid only during this call, and until the next request is submitted. */
  void acceptResponse(ClientResponse response);

  /**
   * Called at most once before the response, if the request waits for the end of an outage. The
   * sink must then free whatever it holds for the request that other requests need.
   */
  default void onStalled() {}

  /** Returns for how long the request has waited on the node, which counts against its timeout. */
  default long getQueuedNanos() {
    return 0;
  }
}
