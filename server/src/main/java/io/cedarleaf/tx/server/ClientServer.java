package io.cedarleaf.tx.server;

import com.linecorp.armeria.common.ExchangeType;
import com.linecorp.armeria.common.HttpRequest;
import com.linecorp.armeria.common.HttpResponse;
import com.linecorp.armeria.common.HttpStatus;
import com.linecorp.armeria.common.MediaType;
import com.linecorp.armeria.common.grpc.GrpcSerializationFormats;
import com.linecorp.armeria.common.util.EventLoopGroups;
import com.linecorp.armeria.server.HttpService;
import com.linecorp.armeria.server.RoutingContext;
import com.linecorp.armeria.server.Server;
import com.linecorp.armeria.server.ServerBuilder;
import com.linecorp.armeria.server.ServiceOptions;
import com.linecorp.armeria.server.ServiceRequestContext;
import com.linecorp.armeria.server.SimpleDecoratingHttpService;
import com.linecorp.armeria.server.grpc.GrpcService;
import io.cedarleaf.tx.api.RootCauses;
import io.cedarleaf.tx.api.proto.CedartxGrpc;
import io.cedarleaf.tx.api.proto.ClusterMap;
import io.cedarleaf.tx.server.grpc.AdminRelay;
import io.cedarleaf.tx.server.grpc.AdminService;
import io.cedarleaf.tx.server.grpc.GzipDecompressor;
import io.cedarleaf.tx.server.grpc.OpenCallLimit;
import io.cedarleaf.tx.server.grpc.RequestStream;
import io.cedarleaf.tx.server.http.AsteriskTargetGuard;
import io.cedarleaf.tx.server.http.ClusterIdGuard;
import io.cedarleaf.tx.server.http.HttpApi;
import io.cedarleaf.tx.server.http.RoutingHeaders;
import io.cedarleaf.tx.server.http.SlownessHeader;
import io.cedarleaf.tx.server.http.UpgradeFilter;
import io.cedarleaf.tx.server.http.UploadTracker;
import io.cedarleaf.tx.server.monitoring.NodeMonitor;
import io.cedarleaf.tx.server.request.Caller;
import io.cedarleaf.tx.server.runtime.RequestDispatcher;
import io.cedarleaf.tx.server.security.NodeSecurity;
import io.cedarleaf.tx.server.transport.ConnectionLimit;
import io.cedarleaf.tx.storage.runtime.NodeMemoryBudget;
import io.grpc.MethodDescriptor;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.flush.FlushConsolidationHandler;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The client port: gRPC, HTTP/JSON, health checks, metrics and the status page. */
public final class ClientServer implements AutoCloseable {
  /** So large that paused calls, whose windows the memory budget bounds, never block the others. */
  private static final int CONNECTION_WINDOW_BYTES = 1 << 30;

  /** A call's window is refilled once it has fallen to this fraction. */
  private static final float WINDOW_UPDATE_RATIO = 0.75f;

  private static final int MAX_STREAMS_PER_CONNECTION = 4_096;

  /** Connections may hold this part of the memory budget's size, in addition to the budget. */
  private static final double CONNECTION_SHARE = 2.0 / 3;

  /** The port accepts one connection for each such part of the memory budget. */
  private static final int BUDGET_BYTES_PER_CONNECTION = 32 << 10;

  private final Server server;

  ClientServer(
      InetSocketAddress address,
      @Nullable NodeSecurity security,
      int threadCount,
      RequestDispatcher dispatcher,
      AdminService admin,
      AdminRelay relay,
      NodeMonitor monitor,
      Supplier<ClusterMap> mapSupplier) {
    NodeMemoryBudget budget = dispatcher.getBudget();
    int maxConnectionCount =
        Math.clamp(
            budget.getLimitBytes() / BUDGET_BYTES_PER_CONNECTION,
            1,
            ConnectionLimit.getDescriptorLimit() / 2);
    var connections = new ConnectionLimit(maxConnectionCount);
    var openCalls =
        new OpenCallLimit(security != null, (long) (budget.getLimitBytes() * CONNECTION_SHARE));
    ServerBuilder builder =
        Server.builder()
            .workerGroup(
                EventLoopGroups.newEventLoopGroup(
                    threadCount, "client-port", /* useDaemonThreads= */ true),
                /* shutdownOnStop= */ true)
            .childChannelPipelineCustomizer(
                pipeline -> {
                  // mutation port-upgrade-filter: delete statement
                  UpgradeFilter.filterPipeline(pipeline);
                  consolidateFlushes(pipeline);
                  connections.addChannel(pipeline.channel());
                  openCalls.addChannel(pipeline.channel());
                  // mutation port-asterisk-target: delete statement
                  AsteriskTargetGuard.guardPipeline(pipeline);
                })
            // Applies only while the acceptor is ahead of the threads that close replaced
            // connections.
            .maxNumConnections(maxConnectionCount + maxConnectionCount / 4)
            .disableServerHeader()
            .idleTimeout(Duration.ofMinutes(5))
            .pingInterval(Duration.ofSeconds(30))
            .service(
                "/livez",
                (context, _) -> {
                  RoutingHeaders.setIsolated(context, dispatcher.isIsolated());
                  return HttpResponse.of("ok\n");
                })
            .service(
                "/readyz",
                (_, _) ->
                    HttpResponse.of(
                        admin.checkReadiness().thenApply(ClientServer::formatReadiness)));
    configureHttp2(builder);
    monitor.registerRoutes(builder);
    addDataRoute(builder, CedartxGrpc.getExecuteMethod(), dispatcher);
    addDataRoute(builder, CedartxGrpc.getExecuteStreamMethod(), dispatcher);
    GrpcService adminGrpc =
        GrpcService.builder()
            .addService(admin)
            .intercept(relay)
            .decompressorRegistry(GzipDecompressor.createRegistry())
            .supportedSerializationFormats(GrpcSerializationFormats.PROTO)
            .maxRequestMessageLength(AdminRelay.MAX_REQUEST_BYTES)
            .build();
    // mutation port-admin-streaming: replace `new StreamingService(adminGrpc)` with `adminGrpc`
    adminGrpc
        .routes()
        .forEach(
            route ->
                builder
                    .route()
                    .addRoute(route)
                    // A compressed message may be slightly larger than its content.
                    .maxRequestLength(2L * AdminRelay.MAX_REQUEST_BYTES)
                    .requestTimeoutMillis(0)
                    .build(new StreamingService(adminGrpc)));
    if (security == null) {
      builder.http(address);
    } else {
      security.secureClientPort(builder, address);
    }
    HttpApi.registerRoutes(builder, dispatcher, budget, mapSupplier);
    // Runs before authentication: another cluster would report the client's token as unknown.
    builder.decorator(new ClusterIdGuard(() -> mapSupplier.get().getClusterId()));
    builder.decorator(new SlownessHeader(admin::findSlowness));
    builder.decorator(new UploadTracker());
    // mutation port-open-calls: delete statement
    builder.decorator(openCalls);
    server = builder.build();
  }

  void start() throws IOException {
    try {
      server.start().join();
    } catch (CompletionException e) {
      server.close();
      throw new IOException(RootCauses.describeRootCause(e), e);
    }
  }

  int getPort() {
    return server.activeLocalPort();
  }

  @Override
  public void close() {
    server.close();
  }

  public static void configureHttp2(ServerBuilder builder) {
    builder
        .http2InitialStreamWindowSize(RequestStream.WINDOW_BYTES)
        .http2StreamWindowUpdateRatio(WINDOW_UPDATE_RATIO)
        // Each expired deadline is a reset. A request stays charged after its reset, so a flood
        // of them is bounded without closing the connection.
        .http2MaxResetFramesPerWindow(0, 0)
        .http2InitialConnectionWindowSize(CONNECTION_WINDOW_BYTES)
        .http2MaxStreamsPerConnection(MAX_STREAMS_PER_CONNECTION);
  }

  /** A call has no limit on its bytes or duration; each of its messages and requests has one. */
  private static void addDataRoute(
      ServerBuilder builder, MethodDescriptor<?, ?> method, RequestDispatcher dispatcher) {
    boolean unary = method.getType() == MethodDescriptor.MethodType.UNARY;
    builder
        .route()
        .post("/" + method.getFullMethodName())
        .maxRequestLength(0)
        .requestTimeoutMillis(0)
        .build(new DataService(unary, dispatcher));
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

  /** Armeria would otherwise buffer the body of a unary call before any decorator runs. */
  private static final class StreamingService extends SimpleDecoratingHttpService {
    StreamingService(HttpService delegate) {
      super(delegate);
    }

    @Override
    public ServiceOptions options() {
      return HttpApi.SERVICE_OPTIONS;
    }

    @Override
    public ExchangeType exchangeType(RoutingContext routingContext) {
      return ExchangeType.BIDI_STREAMING;
    }

    @Override
    public HttpResponse serve(ServiceRequestContext context, HttpRequest request) throws Exception {
      return unwrap().serve(context, request);
    }
  }

  private record DataService(boolean unary, RequestDispatcher dispatcher) implements HttpService {
    @Override
    public ServiceOptions options() {
      return HttpApi.SERVICE_OPTIONS;
    }

    @Override
    public HttpResponse serve(ServiceRequestContext context, HttpRequest request) {
      Caller caller = Caller.createForGrpcCall(context, unary);
      RequestStream.MessageExecutor executor =
          unary
              ? (message, receiver) -> dispatcher.executeRequest(message, caller, receiver)
              : (message, receiver) -> dispatcher.executeBatch(message, caller, receiver);
      return new RequestStream(
              context, unary, executor, dispatcher.getBudget(), dispatcher.getStageMetrics())
          .serveCall(request);
    }
  }
}
