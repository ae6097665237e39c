package io.cedarleaf.tx.server.http;

import com.google.common.base.Throwables;
import com.linecorp.armeria.common.AggregatedHttpResponse;
import com.linecorp.armeria.common.ExchangeType;
import com.linecorp.armeria.common.HttpHeaderNames;
import com.linecorp.armeria.common.HttpRequest;
import com.linecorp.armeria.common.HttpResponse;
import com.linecorp.armeria.server.HttpService;
import com.linecorp.armeria.server.RoutingContext;
import com.linecorp.armeria.server.ServerBuilder;
import com.linecorp.armeria.server.ServiceRequestContext;
import io.cedarleaf.tx.api.InvalidRequestException;
import io.cedarleaf.tx.api.Limits;
import io.cedarleaf.tx.api.proto.RefusalCode;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.proto.Response;
import io.cedarleaf.tx.server.RequestExecutor;
import io.cedarleaf.tx.server.security.Grant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicLong;

/** The HTTP/JSON interface: translates each request for a {@link RequestExecutor}. */
public final class HttpApi implements HttpService {
  /** Larger bodies count toward the buffer limit, and are converted off the network threads. */
  private static final int SMALL_BODY_BYTES = 64 << 10;

  private static final long MAX_BUFFERED_BYTES = 4L * Limits.MAX_MESSAGE_BYTES;
  private static final long UPLOAD_TIMEOUT_MILLIS = 60_000;

  private final RequestExecutor executor;
  private final long maxBufferedBytes;
  private final AtomicLong bufferedBytes = new AtomicLong();

  HttpApi(RequestExecutor executor, long maxBufferedBytes) {
    this.executor = executor;
    this.maxBufferedBytes = maxBufferedBytes;
  }

  /**
   * Adds the routes under /v1/. Also gives every service of the server JSON error bodies and the
   * protection against cross-site requests.
   */
  public static void registerRoutes(ServerBuilder builder, RequestExecutor executor) {
    new HttpApi(executor, MAX_BUFFERED_BYTES).registerRoutes(builder);
  }

  /** Returns the refusal of a whole call, in the protocol of request: JSON or gRPC. */
  public static HttpResponse refuseCall(HttpRequest request, RefusalCode code, String message) {
    return request.headers().get(HttpHeaderNames.CONTENT_TYPE, "").startsWith("application/grpc")
        ? HttpResponse.of(HttpResponses.createGrpcError(code, message))
        : HttpResponses.createError(HttpResponses.getStatus(code), code.name(), message)
            .toHttpResponse();
  }

  void registerRoutes(ServerBuilder builder) {
    builder
        .route()
        .pathPrefix("/v1/")
        .maxRequestLength(Limits.MAX_MESSAGE_BYTES)
        .requestTimeoutMillis(UPLOAD_TIMEOUT_MILLIS)
        .build(this);
    builder.decorator(new CrossSiteGuard()).errorHandler(new JsonErrorHandler());
  }

  /** A response is one message, which Armeria then writes without its streaming machinery. */
  @Override
  public ExchangeType exchangeType(RoutingContext routingContext) {
    return ExchangeType.REQUEST_STREAMING;
  }

  @Override
  public HttpResponse serve(ServiceRequestContext context, HttpRequest request) {
    List<String> segments = RequestTarget.splitPath(context.rawPath());
    Route route = Route.findRoute(segments);
    if (route == null) {
      return HttpResponses.createRouteError(context.rawPath()).toHttpResponse();
    }
    if (request.method() != route.method) {
      return HttpResponses.createMethodError(route, request.method().name()).toHttpResponse();
    }
    var target = new RequestTarget(route, segments, context.queryParams());
    return HttpResponse.of(
        limitBuffering(context, request)
            .aggregate(context.eventLoop())
            .thenCompose(body -> executeRequest(context, target, body.content().array()))
            .exceptionally(HttpApi::convertRefusal)
            .thenCompose(response -> formatResponse(context, route, response))
            .thenApply(AggregatedHttpResponse::toHttpResponse));
  }

  /** Returns request with a body that fails once the large bodies in progress exceed the limit. */
  private HttpRequest limitBuffering(ServiceRequestContext context, HttpRequest request) {
    long contentLength = request.headers().contentLength();
    if (contentLength >= 0 && contentLength <= SMALL_BODY_BYTES) {
      return request;
    }
    var receivedBytes = new AtomicLong();
    var _ =
        context.log().whenComplete().thenRun(() -> bufferedBytes.addAndGet(-receivedBytes.get()));
    return request.peekData(
        data -> {
          long totalBytes = bufferedBytes.addAndGet(data.length());
          if (receivedBytes.addAndGet(data.length()) > SMALL_BODY_BYTES
              && totalBytes > maxBufferedBytes) {
            throw new InvalidRequestException(
                RefusalCode.OVERLOADED,
                "request bodies in progress exceed the limit of %d bytes; retry later"
                    .formatted(maxBufferedBytes));
          }
        });
  }

  /** Completes on the connection's event loop, so the executor's thread never formats JSON. */
  private CompletableFuture<Response> executeRequest(
      ServiceRequestContext context, RequestTarget target, byte[] body) {
    // From here on only the executor may answer: it knows whether a commit can still take effect.
    context.clearRequestTimeout();
    var result = new CompletableFuture<Response>();
    Runnable submission =
        () -> {
          Request request = target.parseRequest(body);
          executor.execute(
              request,
              Grant.findGrant(context),
              response ->
                  context.eventLoop().withoutContext().execute(() -> result.complete(response)));
        };
    if (body.length > SMALL_BODY_BYTES) {
      return CompletableFuture.runAsync(submission, context.blockingTaskExecutor())
          .thenCompose(_ -> result);
    }
    submission.run();
    return result;
  }

  private static Response convertRefusal(Throwable failure) {
    if (Throwables.getRootCause(failure) instanceof InvalidRequestException invalid) {
      return Response.newBuilder().setRefusal(invalid.toRefusal()).build();
    }
    throw failure instanceof CompletionException completion
        ? completion
        : new CompletionException(failure);
  }

  private static CompletableFuture<AggregatedHttpResponse> formatResponse(
      ServiceRequestContext context, Route route, Response response) {
    return response.getSerializedSize() > SMALL_BODY_BYTES
        ? CompletableFuture.supplyAsync(
            () -> HttpResponses.createResponse(route, response), context.blockingTaskExecutor())
        : CompletableFuture.completedFuture(HttpResponses.createResponse(route, response));
  }
}
