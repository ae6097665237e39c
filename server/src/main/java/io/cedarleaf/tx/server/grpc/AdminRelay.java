package io.cedarleaf.tx.server.grpc;

import static com.google.common.base.Strings.nullToEmpty;

import com.google.common.primitives.Ints;
import com.google.protobuf.MessageLite;
import io.cedarleaf.tx.api.Headers;
import io.cedarleaf.tx.api.proto.ClusterMap;
import io.cedarleaf.tx.api.proto.MemberState;
import io.cedarleaf.tx.server.proto.AdminCall;
import io.cedarleaf.tx.server.proto.AdminResult;
import io.cedarleaf.tx.server.transport.PeerServer;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.ServerMethodDefinition;
import io.grpc.ServerServiceDefinition;
import io.grpc.Status;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.ServerCalls;
import io.grpc.stub.StreamObserver;
import java.util.concurrent.CompletableFuture;

/**
 * Executes a unary call of the admin service on the member that {@link Headers#NODE_ID} names. The
 * node that the operator reaches authorizes the call, and sends it over the peer port, which is the
 * only one that nodes must reach. It uses its stored map, and so needs no metadata group.
 * Thread-safe.
 */
public final class AdminRelay implements ServerInterceptor {
  public static final int MAX_REQUEST_BYTES = 64 << 10;

  private static final Metadata.Key<String> NODE_ID = createKey(Headers.NODE_ID);
  private static final Metadata.Key<String> VIA_NODE_ID = createKey(Headers.VIA_NODE_ID);
  private static final Metadata.Key<String> NODE_DOWN = createKey(Headers.NODE_DOWN);

  private final ServerServiceDefinition service;
  private final PeerServer peers;

  public AdminRelay(ServerServiceDefinition service, PeerServer peers) {
    this.service = service;
    this.peers = peers;
  }

  @Override
  public <Q, R> ServerCall.Listener<Q> interceptCall(
      ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
    String nodeHeader = headers.get(NODE_ID);
    if (nodeHeader == null) {
      return next.startCall(call, headers);
    }
    String viaHeader = headers.get(VIA_NODE_ID);
    Integer nodeId = Ints.tryParse(nodeHeader);
    Integer nextHopId = viaHeader == null ? nodeId : Ints.tryParse(viaHeader);
    if (nodeId == null || nextHopId == null) {
      String name = nodeId == null ? Headers.NODE_ID : Headers.VIA_NODE_ID;
      call.close(
          Status.INVALID_ARGUMENT.withDescription("the header " + name + " must be a node ID"),
          new Metadata());
      return new ServerCall.Listener<>() {};
    }
    MethodDescriptor<Q, R> method = call.getMethodDescriptor();
    ServerCalls.UnaryMethod<Q, R> relay =
        (request, observer) -> {
          var adminCall =
              AdminCall.newBuilder()
                  .setNodeId(nodeId)
                  .setMethodName(method.getFullMethodName())
                  .setRequest(((MessageLite) request).toByteString());
          CompletableFuture<AdminResult> result = routeCall(adminCall.build(), nextHopId);
          ((ServerCallStreamObserver<R>) observer).setOnCancelHandler(() -> result.cancel(false));
          var _ = result.thenAccept(value -> sendResult(value, method, observer));
        };
    return ServerCalls.asyncUnaryCall(relay).startCall(call, headers);
  }

  /** Executes or forwards a call that another node has authorized. */
  public CompletableFuture<AdminResult> executeCall(AdminCall call) {
    return routeCall(call, call.getNodeId());
  }

  private CompletableFuture<AdminResult> routeCall(AdminCall call, int nextHopId) {
    ClusterMap map = peers.getPublishedMap();
    if (map.getNodesCount() == 0) {
      return refuseCall(Status.UNAVAILABLE, "the node is starting, and belongs to no cluster yet");
    }
    for (int id : new int[] {call.getNodeId(), nextHopId}) {
      if (id < 0
          || id >= map.getNodesCount()
          || map.getNodes(id).getState() == MemberState.DECOMMISSIONED) {
        return refuseCall(
            Status.NOT_FOUND,
            "node %d is not a member in map version %d".formatted(id, map.getVersion()));
      }
    }
    if (call.getNodeId() != peers.getNodeId()) {
      return forwardCall(call, nextHopId == peers.getNodeId() ? call.getNodeId() : nextHopId);
    }
    ServerMethodDefinition<?, ?> method = service.getMethod(call.getMethodName());
    return method == null
        ? refuseCall(Status.UNIMPLEMENTED, "unknown method " + call.getMethodName())
        : invokeMethod(method, call);
  }

  /** Cancelling the returned future closes the connection. */
  private CompletableFuture<AdminResult> forwardCall(AdminCall call, int nextHopId) {
    CompletableFuture<AdminResult> sent = peers.sendAdminCall(nextHopId, call);
    CompletableFuture<AdminResult> result =
        sent.exceptionally(
            failure ->
                createResult(
                        Status.UNAVAILABLE.withDescription(
                            "node %d cannot reach node %d: %s"
                                .formatted(peers.getNodeId(), nextHopId, failure.getMessage())))
                    .setNodeDown(nextHopId == call.getNodeId() && PeerServer.isRefusal(failure))
                    .build());
    var _ = result.whenComplete((_, _) -> sent.cancel(false));
    return result;
  }

  private static <Q, R> CompletableFuture<AdminResult> invokeMethod(
      ServerMethodDefinition<Q, R> method, AdminCall call) {
    var localCall = new LocalCall<>(method.getMethodDescriptor());
    try {
      ServerCall.Listener<Q> listener =
          method.getServerCallHandler().startCall(localCall, new Metadata());
      listener.onMessage(method.getMethodDescriptor().parseRequest(call.getRequest().newInput()));
      listener.onHalfClose();
    } catch (RuntimeException e) {
      localCall.close(Status.fromThrowable(e), new Metadata());
    }
    return localCall.result;
  }

  private static <R> void sendResult(
      AdminResult result, MethodDescriptor<?, R> method, StreamObserver<R> observer) {
    Status status = Status.fromCodeValue(result.getStatusCode());
    if (status.isOk()) {
      observer.onNext(method.parseResponse(result.getResponse().newInput()));
      observer.onCompleted();
      return;
    }
    var trailers = new Metadata();
    if (result.getNodeDown()) {
      trailers.put(NODE_DOWN, "true");
    }
    observer.onError(status.withDescription(result.getDescription()).asException(trailers));
  }

  private static CompletableFuture<AdminResult> refuseCall(Status status, String description) {
    return CompletableFuture.completedFuture(
        createResult(status.withDescription(description)).build());
  }

  private static AdminResult.Builder createResult(Status status) {
    return AdminResult.newBuilder()
        .setStatusCode(status.getCode().value())
        .setDescription(nullToEmpty(status.getDescription()));
  }

  private static Metadata.Key<String> createKey(String name) {
    return Metadata.Key.of(name, Metadata.ASCII_STRING_MARSHALLER);
  }

  /** Collects the response of this node's service to a relayed call. */
  private static final class LocalCall<Q, R> extends ServerCall<Q, R> {
    private final MethodDescriptor<Q, R> method;
    private final AdminResult.Builder response = AdminResult.newBuilder();
    private final CompletableFuture<AdminResult> result = new CompletableFuture<>();

    LocalCall(MethodDescriptor<Q, R> method) {
      this.method = method;
    }

    @Override
    public void request(int messageCount) {}

    @Override
    public void sendHeaders(Metadata headers) {}

    @Override
    public void sendMessage(R message) {
      response.setResponse(((MessageLite) message).toByteString());
    }

    @Override
    public void close(Status status, Metadata trailers) {
      result.complete(createResult(status).setResponse(response.getResponse()).build());
    }

    @Override
    public boolean isCancelled() {
      return result.isCancelled();
    }

    @Override
    public MethodDescriptor<Q, R> getMethodDescriptor() {
      return method;
    }
  }
}
