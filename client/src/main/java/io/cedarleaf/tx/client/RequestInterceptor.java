package io.cedarleaf.tx.client;

import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.proto.Response;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Observes or decorates each logical request: once, however often it is resent. */
@FunctionalInterface
public interface RequestInterceptor {
  /**
   * Runs on the caller's thread. next executes a request as {@link CedartxClient#execute}
   * describes, so a recorder notes the time and returns {@code
   * next.apply(request).whenComplete(...)}.
   */
  CompletableFuture<Response> intercept(
      Request request, Function<Request, CompletableFuture<Response>> next);
}
