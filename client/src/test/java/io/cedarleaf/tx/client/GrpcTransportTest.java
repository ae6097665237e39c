package io.cedarleaf.tx.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.net.HostAndPort;
import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.Limits;
import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.TransactionIds;
import io.cedarleaf.tx.api.proto.CedartxAdminGrpc;
import io.cedarleaf.tx.api.proto.CedartxGrpc;
import io.cedarleaf.tx.api.proto.ClusterMap;
import io.cedarleaf.tx.api.proto.NodeStatus;
import io.cedarleaf.tx.api.proto.NodeStatusRequest;
import io.cedarleaf.tx.api.proto.Outcome;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.proto.RequestBatch;
import io.cedarleaf.tx.api.proto.Response;
import io.cedarleaf.tx.api.proto.ResponseBatch;
import io.cedarleaf.tx.api.proto.TransactionStatus;
import io.grpc.Server;
import io.grpc.Status;
import io.grpc.netty.shaded.io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class GrpcTransportTest {
  private final AtomicInteger failingCommitCount = new AtomicInteger();
  private final Server server;
  private final String endpoint;
  private final BlockingClient client;

  GrpcTransportTest() throws IOException {
    server =
        NettyServerBuilder.forAddress(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))
            .maxInboundMessageSize(Limits.MAX_MESSAGE_BYTES)
            .addService(new CommitService())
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
          var responses = ResponseBatch.newBuilder();
          for (Request request : batch.getRequestsList()) {
            var response = Response.newBuilder().setRequestId(request.getRequestId());
            if (request.hasGetClusterMap()) {
              response.setClusterMap(ClusterMap.getDefaultInstance());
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
