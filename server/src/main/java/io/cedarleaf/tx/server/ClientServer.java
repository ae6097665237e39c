package io.cedarleaf.tx.server;

import com.google.common.base.Throwables;
import com.linecorp.armeria.common.HttpResponse;
import com.linecorp.armeria.common.HttpStatus;
import com.linecorp.armeria.common.MediaType;
import com.linecorp.armeria.common.grpc.GrpcSerializationFormats;
import com.linecorp.armeria.server.HttpService;
import com.linecorp.armeria.server.Server;
import com.linecorp.armeria.server.ServerBuilder;
import com.linecorp.armeria.server.ServiceRequestContext;
import com.linecorp.armeria.server.grpc.GrpcService;
import io.cedarleaf.tx.api.InvalidRequestException;
import io.cedarleaf.tx.api.Limits;
import io.cedarleaf.tx.api.proto.CedartxGrpc;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.proto.Response;
import io.cedarleaf.tx.server.http.ClusterIdGuard;
import io.cedarleaf.tx.server.http.HttpApi;
import io.cedarleaf.tx.server.monitoring.NodeMonitor;
import io.cedarleaf.tx.server.security.Grant;
import io.cedarleaf.tx.server.security.NodeSecurity;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.flush.FlushConsolidationHandler;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The client port: gRPC, HTTP/JSON, health checks, metrics and the status page. */
final class ClientServer implements AutoCloseable {
  private static final int STREAM_WINDOW_BYTES = 8 << 20;
  private static final int MAX_STREAMS_PER_CONNECTION = 4_096;
  private static final String STREAM_PATH =
      "/" + CedartxGrpc.getExecuteStreamMethod().getFullMethodName();

  private final Server server;

  ClientServer(
      InetSocketAddress address,
      @Nullable NodeSecurity security,
      int threadCount,
      RequestDispatcher dispatcher,
      AdminService admin,
      NodeMonitor monitor,
      Supplier<String> clusterIdSupplier) {
    GrpcService grpc =
        GrpcService.builder()
            .addService(new DataService(dispatcher))
            .addService(admin)
            .supportedSerializationFormats(GrpcSerializationFormats.PROTO)
            .maxRequestMessageLength(Limits.MAX_MESSAGE_BYTES)
            .build();
    ServerBuilder builder =
        Server.builder()
            .workerGroup(
                new ClientPortThreads(threadCount, dispatcher::getUnansweredCount),
                /* shutdownOnStop= */ true)
            .childChannelPipelineCustomizer(ClientServer::consolidateFlushes)
            .disableServerHeader()
            .idleTimeout(Duration.ofMinutes(5))
            .pingInterval(Duration.ofSeconds(30))
            .http2InitialStreamWindowSize(STREAM_WINDOW_BYTES)
            .http2InitialConnectionWindowSize(2 * STREAM_WINDOW_BYTES)
            .http2MaxStreamsPerConnection(MAX_STREAMS_PER_CONNECTION)
            .service("/livez", (_, _) -> HttpResponse.of("ok\n"))
            .service(
                "/readyz",
                (_, _) ->
                    HttpResponse.of(
                        admin.checkReadiness().thenApply(ClientServer::formatReadiness)));
    monitor.registerRoutes(builder);
    HttpService streams =
        (context, request) -> {
          Grant grant = Grant.findGrant(context);
          return RequestStream.serveCall(
              context,
              request,
              (batch, receiver) -> dispatcher.executeBatch(batch, grant, receiver),
              dispatcher.getStageMetrics());
        };
    // A stream has no limit on its bytes or duration; each of its messages and requests has one.
    grpc.routes()
        .forEach(
            route ->
                builder
                    .route()
                    .addRoute(route)
                    .maxRequestLength(0)
                    .requestTimeoutMillis(0)
                    .build(route.patternString().equals(STREAM_PATH) ? streams : grpc));
    if (security == null) {
      builder.http(address);
    } else {
      security.secureClientPort(builder, address);
    }
    HttpApi.registerRoutes(builder, dispatcher);
    // Runs before authentication: another cluster would report the client's token as unknown.
    builder.decorator(new ClusterIdGuard(clusterIdSupplier));
    server = builder.build();
  }

  void start() throws IOException {
    try {
      server.start().join();
    } catch (CompletionException e) {
      server.close();
      throw new IOException(Throwables.getRootCause(e).getMessage(), e);
    }
  }

  @Override
  public void close() {
    server.close();
  }

  /** Armeria flushes a response's headers and its body separately, which would be two packets. */
  private static void consolidateFlushes(ChannelPipeline pipeline) {
    pipeline.addFirst(
        new FlushConsolidationHandler(
            FlushConsolidationHandler.DEFAULT_EXPLICIT_FLUSH_AFTER_FLUSHES,
            /* consolidateWhenNoReadInProgress= */ true));
  }

  private static HttpResponse formatReadiness(boolean ready) {
    return ready
        ? HttpResponse.of("ok\n")
        : HttpResponse.of(
            HttpStatus.SERVICE_UNAVAILABLE,
            MediaType.PLAIN_TEXT_UTF_8,
            "not ready; run 'cedartx status' for the cause\n");
  }

  /** The unary method. {@link RequestStream} serves the streaming one. */
  private static final class DataService extends CedartxGrpc.CedartxImplBase {
    private final RequestDispatcher dispatcher;

    DataService(RequestDispatcher dispatcher) {
      this.dispatcher = dispatcher;
    }

    @Override
    public void execute(Request request, StreamObserver<Response> observer) {
      // With a cancel handler, answering a cancelled call does not throw.
      ((ServerCallStreamObserver<Response>) observer).setOnCancelHandler(() -> {});
      ServiceRequestContext context = ServiceRequestContext.current();
      Executor callThread = context.eventLoop().withoutContext();
      Consumer<Response> callback =
          response ->
              callThread.execute(
                  () -> {
                    observer.onNext(response);
                    observer.onCompleted();
                  });
      try {
        dispatcher.execute(request, Grant.findGrant(context), callback);
      } catch (InvalidRequestException exception) {
        callback.accept(
            Response.newBuilder()
                .setRequestId(request.getRequestId())
                .setRefusal(exception.toRefusal())
                .build());
      }
    }
  }
}
