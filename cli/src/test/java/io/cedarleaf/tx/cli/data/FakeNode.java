package io.cedarleaf.tx.cli.data;

import com.google.protobuf.TextFormat;
import com.linecorp.armeria.server.Server;
import com.linecorp.armeria.server.grpc.GrpcService;
import io.cedarleaf.tx.api.proto.CedartxGrpc;
import io.cedarleaf.tx.api.proto.ClusterMap;
import io.cedarleaf.tx.api.proto.GroupPlacement;
import io.cedarleaf.tx.api.proto.NodeDescriptor;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.proto.RequestBatch;
import io.cedarleaf.tx.api.proto.Response;
import io.cedarleaf.tx.api.proto.ResponseBatch;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;

/** A one-node cluster that records requests and gives them all one response. */
final class FakeNode extends CedartxGrpc.CedartxImplBase implements AutoCloseable {
  final Queue<Request> requests = new ConcurrentLinkedQueue<>();

  private final Server server =
      Server.builder()
          .http(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))
          .service(GrpcService.builder().addService(this).build())
          .build();
  private final Map<Request.BodyCase, Response> responsesByType = new ConcurrentHashMap<>();
  private volatile Response response = Response.getDefaultInstance();

  FakeNode() {
    server.start().join();
  }

  String getEndpoint() {
    return "127.0.0.1:" + server.activeLocalPort();
  }

  void setResponse(String textFormat) throws IOException {
    response = TextFormat.parse(textFormat, Response.class);
  }

  /** Takes precedence over the response for all requests. */
  void setResponse(Request.BodyCase type, String textFormat) throws IOException {
    responsesByType.put(type, TextFormat.parse(textFormat, Response.class));
  }

  @Override
  public StreamObserver<RequestBatch> executeStream(StreamObserver<ResponseBatch> responses) {
    return new StreamObserver<>() {
      @Override
      public void onNext(RequestBatch batch) {
        for (Request request : batch.getRequestsList()) {
          responses.onNext(
              ResponseBatch.newBuilder()
                  .addResponses(buildResponse(request).setRequestId(request.getRequestId()))
                  .build());
        }
      }

      @Override
      public void onError(Throwable failure) {}

      @Override
      public void onCompleted() {
        responses.onCompleted();
      }
    };
  }

  @Override
  public void close() {
    // Waiting would add Netty's quiet period of 2 s to every test.
    var _ = server.closeAsync();
  }

  private Response.Builder buildResponse(Request request) {
    if (!request.hasGetClusterMap()) {
      requests.add(request);
      return responsesByType.getOrDefault(request.getBodyCase(), response).toBuilder();
    }
    var placement = GroupPlacement.newBuilder().addNodeIds(0);
    return Response.newBuilder()
        .setClusterMap(
            ClusterMap.newBuilder()
                .setVersion(1)
                .addNodes(NodeDescriptor.newBuilder().setClientAddress(getEndpoint()))
                .addShards(placement)
                .setMetadata(placement));
  }
}
