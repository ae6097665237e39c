package io.cedarleaf.tx.transaction.gateway;

/** Receives the responses to client requests. One sink may serve many requests. */
public interface ResponseSink {
  /** The response is valid only during this call, and until the next request is submitted. */
  void acceptResponse(ClientResponse response);

  /** Returns for how long the request has waited on the node, which counts against its timeout. */
  default long getQueuedNanos() {
    return 0;
  }
}
