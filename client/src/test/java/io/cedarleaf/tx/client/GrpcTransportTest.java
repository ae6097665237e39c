package io.cedarleaf.tx.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.net.HostAndPort;
import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.Headers;
import io.cedarleaf.tx.api.Limits;
import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.TransactionIds;
import io.cedarleaf.tx.api.proto.CedartxAdminGrpc;
import io.cedarleaf.tx.api.proto.CedartxGrpc;
import io.cedarleaf.tx.api.proto.ClusterMap;
import io.cedarleaf.tx.api.proto.ClusterMapRequest;
import io.cedarleaf.tx.api.proto.NodeStatus;
import io.cedarleaf.tx.api.proto.NodeStatusRequest;
import io.cedarleaf.tx.api.proto.Outcome;
import io.cedarleaf.tx.api.proto.ReadRequest;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.proto.RequestBatch;
import io.cedarleaf.tx.api.proto.Response;
import io.cedarleaf.tx.api.proto.ResponseBatch;
import io.cedarleaf.tx.api.proto.TransactionStatus;
import io.cedarleaf.tx.testing.DetectsMutation;
import io.grpc.Context;
import io.grpc.Contexts;
import io.grpc.Metadata;
import io.grpc.Server;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.Status;
import io.grpc.netty.shaded.io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class GrpcTransportTest {
  private static final String CLUSTER_ID = "cluster";
  private static final Context.Key<Metadata> HEADERS = Context.key("headers");

  /** Completes with the cluster ID of the first stream that gets a large result. */
  private final CompletableFuture<String> downloadStart = new CompletableFuture<>();

  private final AtomicInteger failingCommitCount = new AtomicInteger();
  private final LinkedBlockingQueue<Integer> batchSizes = new LinkedBlockingQueue<>();
  private final Server server;
  private final String endpoint;
  private final BlockingClient client;

  GrpcTransportTest() throws IOException {
    server =
        NettyServerBuilder.forAddress(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))
            .maxInboundMessageSize(Limits.MAX_MESSAGE_BYTES)
            .addService(new CommitService())
            .intercept(
                new ServerInterceptor() {
                  @Override
                  public <Q, R> ServerCall.Listener<Q> interceptCall(
                      ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
                    return Contexts.interceptCall(
                        Context.current().withValue(HEADERS, headers), call, headers, next);
                  }
                })
            .addService(
                new CedartxAdminGrpc.CedartxAdminImplBase() {
                  @Override
                  public void getNodeStatus(
                      NodeStatusRequest request, StreamObserver<NodeStatus> output) {
                    output.onNext(NodeStatus.newBuilder().setNodeId(4).build());
                    output.onCompleted();
                  }
                })
            .build()
            .start();
    endpoint =
        HostAndPort.fromParts(InetAddress.getLoopbackAddress().getHostAddress(), server.getPort())
            .toString();
    client = BlockingClient.connect(endpoint);
  }

  @AfterEach
  void closeAll() {
    client.close();
    server.shutdownNow();
  }

  @Test
  void splitsQueuedRequestsWithinMessageLimit() {
    var steps = List.of(Steps.append(FakeCluster.NOTE, ByteString.copyFrom(new byte[64 << 10])));
    var commits = new ArrayList<CompletableFuture<Outcome>>();
    for (int index = 0; index < 1_000; index++) {
      commits.add(client.asAsync().commit(TransactionIds.createId(1, index), steps));
    }
    for (int index = 0; index < commits.size(); index++) {
      assertThat(commits.get(index).join().getCommitTimestamp()).isEqualTo(index);
    }
  }

  @Test
  @DetectsMutation(
      name = "client-batch-count",
      rule = "A batch is short on a slow link, and has no more requests than a node accepts.")
  void splitsTinyRequestsWithinRequestCountLimit() throws Exception {
    var scheduler = new SystemScheduler();
    var transport = new GrpcTransport(scheduler, Credentials.NONE);
    transport.start(
        new Transport.Listener() {
          @Override
          public void onResponses(String source, List<Response> responses) {}

          @Override
          public void onDisconnected(String source, String cause) {}
        });
    Request request =
        Request.newBuilder()
            .setRequestId(70_000L << 16)
            .setTimeoutMillis(9_750)
            .setGetClusterMap(ClusterMapRequest.getDefaultInstance())
            .build();
    try {
      scheduler.schedule(0, () -> transport.send(endpoint, Collections.nCopies(70_000, request)));
      int fullBatchCount = (32 << 10) / request.getSerializedSize();
      for (int remainingCount = 70_000; remainingCount > 0; remainingCount -= fullBatchCount) {
        assertThat(batchSizes.poll(30, TimeUnit.SECONDS))
            .isLessThanOrEqualTo(Limits.MAX_BATCH_REQUEST_COUNT)
            .isEqualTo(Math.min(remainingCount, fullBatchCount));
      }
    } finally {
      scheduler.schedule(0, transport::close);
      scheduler.close();
    }
  }

  @Test
  @DetectsMutation(
      name = "client-completed-requests",
      rule = "A queued request of a completed call is not sent.")
  void dropsTheQueuedRequestsOfCompletedCalls() throws Exception {
    var scheduler = new SystemScheduler();
    var transport = new GrpcTransport(scheduler, Credentials.NONE);
    var firstResponses = new CompletableFuture<List<Response>>();
    transport.start(
        new Transport.Listener() {
          @Override
          public void onResponses(String source, List<Response> responses) {
            firstResponses.complete(responses);
          }

          @Override
          public boolean isCallCompleted(long callNumber) {
            return callNumber % 2 == 1;
          }

          @Override
          public void onDisconnected(String source, String cause) {}
        });
    var requests = new ArrayList<Transport.SerializedRequest>();
    var request = Request.newBuilder().setGetClusterMap(ClusterMapRequest.getDefaultInstance());
    for (long callNumber = 1; callNumber <= 5; callNumber++) {
      ByteString bytes = request.setRequestId(callNumber).build().toByteString();
      requests.add(new Transport.SerializedRequest(bytes, callNumber));
    }
    try {
      scheduler.schedule(0, () -> transport.sendSerialized(endpoint, requests));
      assertThat(firstResponses.get(30, TimeUnit.SECONDS))
          .extracting(Response::getRequestId)
          .containsExactly(2L, 4L);
    } finally {
      scheduler.schedule(0, transport::close);
      scheduler.close();
    }
  }

  @Test
  void resendsAfterBrokenStream() {
    failingCommitCount.set(2);
    String result =
        client.run(
            transaction -> {
              transaction.add(FakeCluster.NOTE, 1);
              return "saved";
            });
    assertThat(result).isEqualTo("saved");
    assertThat(failingCommitCount).hasValue(-1);
  }

  @Test
  void endsCallsAtTheirTimeoutWhileACredentialsSupplierThrows() {
    var supplierFails = new AtomicBoolean();
    Supplier<String> authority =
        () -> {
          if (supplierFails.get()) {
            throw new UncheckedIOException("secret store is down", new IOException());
          }
          return "BEGIN CERTIFICATE";
        };
    var options =
        ClientOptions.create(List.of(endpoint))
            .withCredentials(Credentials.create(authority, () -> "token"))
            .withTimeout(Duration.ofSeconds(2));
    supplierFails.set(true);
    try (var failingClient = CedartxClient.connect(options)) {
      assertThat(failingClient.getClusterMap())
          .failsWithin(Duration.ofSeconds(30))
          .withThrowableThat()
          .withCauseInstanceOf(UnavailableException.class);
    }
  }

  @Test
  void servesACommitDuringASlowDownload() throws Exception {
    try (var proxy = new SlowProxy(server.getPort());
        var slowClient =
            CedartxClient.connect(
                ClientOptions.create(List.of(proxy.getEndpoint()))
                    .withTimeout(Duration.ofSeconds(60)))) {
      var read = slowClient.read(List.of(FakeCluster.NOTE));
      assertThat(downloadStart).succeedsWithin(Duration.ofSeconds(30));
      assertThat(slowClient.commit(FakeCluster.ID, FakeCluster.STEPS))
          .succeedsWithin(Duration.ofSeconds(30));
      assertThat(read).isNotDone();
    }
  }

  @Test
  @DetectsMutation(
      name = "client-transfer-cluster",
      rule = "A transfer connection, which no probe has verified, names the client's cluster.")
  void namesItsClusterOnATransferConnection() {
    client.read(List.of(FakeCluster.NOTE));
    assertThat(downloadStart).isCompletedWithValue(CLUSTER_ID);
  }

  @Test
  void reportsPartsOfASlowResponse() throws Exception {
    var progress = new CompletableFuture<String>();
    var scheduler = new SystemScheduler();
    var transport =
        new GrpcTransport(scheduler, Credentials.NONE).createTransferTransport(() -> CLUSTER_ID);
    transport.start(
        new Transport.Listener() {
          @Override
          public void onResponses(String source, List<Response> responses) {
            progress.complete("response");
          }

          @Override
          public void onProgress(String source) {
            progress.complete("part");
          }

          @Override
          public void onDisconnected(String source, String cause) {
            progress.complete(cause);
          }
        });
    try (var proxy = new SlowProxy(server.getPort())) {
      Request read = Request.newBuilder().setRead(ReadRequest.getDefaultInstance()).build();
      scheduler.schedule(0, () -> transport.send(proxy.getEndpoint(), List.of(read)));
      assertThat(progress.get(30, TimeUnit.SECONDS)).isEqualTo("part");
    } finally {
      scheduler.schedule(0, transport::close);
      scheduler.close();
    }
  }

  @Test
  void callsAdminService() {
    assertThat(client.getNodeStatus(endpoint).getNodeId()).isEqualTo(4);
    assertThatThrownBy(() -> client.trustDisk(endpoint))
        .isInstanceOf(UnavailableException.class)
        .hasMessageContaining("UNIMPLEMENTED");
  }

  @Test
  void refusesRequestsAfterClose() {
    client.close();
    assertThatThrownBy(client::getClusterMap).hasMessage("the client is closed");
  }

  private final class CommitService extends CedartxGrpc.CedartxImplBase {
    @Override
    public StreamObserver<RequestBatch> executeStream(StreamObserver<ResponseBatch> output) {
      return new StreamObserver<>() {
        @Override
        public void onNext(RequestBatch batch) {
          batchSizes.add(batch.getRequestsCount());
          var responses = ResponseBatch.newBuilder();
          for (Request request : batch.getRequestsList()) {
            var response = Response.newBuilder().setRequestId(request.getRequestId());
            if (request.hasGetClusterMap()) {
              response.setClusterMap(ClusterMap.newBuilder().setClusterId(CLUSTER_ID));
            } else if (request.hasRead()
                && HEADERS.get().keys().contains(Headers.MAX_RESULT_BYTES)) {
              response.setResultWithheld(true);
            } else if (request.hasRead()) {
              downloadStart.complete(HEADERS.get().get(ClusterIdHeader.KEY));
              response
                  .getReadResultBuilder()
                  .addRecordsBuilder()
                  .setValue(ByteString.copyFrom(new byte[8 << 20]));
            } else if (failingCommitCount.getAndDecrement() > 0) {
              output.onError(Status.UNAVAILABLE.asException());
              return;
            } else {
              response.setOutcome(
                  Outcome.newBuilder()
                      .setStatus(TransactionStatus.COMMITTED)
                      .setCommitTimestamp(request.getCommit().getId().getLow()));
            }
            responses.addResponses(response);
          }
          output.onNext(responses.build());
        }

        @Override
        public void onError(Throwable failure) {}

        @Override
        public void onCompleted() {
          output.onCompleted();
        }
      };
    }
  }
}
