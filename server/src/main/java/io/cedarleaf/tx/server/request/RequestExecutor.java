package io.cedarleaf.tx.server.request;

import io.cedarleaf.tx.api.InvalidRequestException;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.proto.Response;
import io.cedarleaf.tx.server.security.Grant;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs client requests on a node. Thread-safe. */
public interface RequestExecutor {
  /**
   * Validates and runs request without blocking. Calls callback exactly once, by the request's
   * timeout, on any thread. The callback must not block or throw.
   *
   * @param grant the rights of the caller, or null if the node does not authenticate its clients
   * @throws InvalidRequestException if request cannot be serialized; callback is then not called
   */
  void execute(Request request, @Nullable Grant grant, Consumer<Response> callback);

  /** Returns whether the result of a request of type may be replaced with a refusal. */
  static boolean isReadOnly(Request.BodyCase type) {
    return switch (type) {
      case READ, SCAN, INSPECT, LIST_FEEDS, READ_FEED -> true;
      default -> false;
    };
  }
}
