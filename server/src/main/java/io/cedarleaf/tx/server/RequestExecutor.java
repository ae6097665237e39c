package io.cedarleaf.tx.server;

import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.proto.Response;
import java.util.function.Consumer;

/** Runs client requests on a node. Thread-safe. */
public interface RequestExecutor {
  /**
   * Validates and runs request without blocking. Calls callback exactly once, by the request's
   * timeout, on any thread. The callback must not block or throw.
   */
  void execute(Request request, Consumer<Response> callback);
}
