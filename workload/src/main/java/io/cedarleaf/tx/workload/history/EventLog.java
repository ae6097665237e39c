package io.cedarleaf.tx.workload.history;

import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.proto.Response;

/** Stores the events of a recorder. A call is identified by its startNanos. Not thread-safe. */
interface EventLog extends History {
  void appendRequest(long startNanos, Request request);

  void appendResponse(long startNanos, long endNanos, Response response);

  void close();
}
