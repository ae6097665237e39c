package io.cedarleaf.tx.transaction.gateway;

/** Receives the responses to client requests. One sink may serve many requests. */
public interface ResponseSink {
  /** The response is valid only during this call, and until the next request is submitted. */
  void acceptResponse(ClientResponse response);
}
