package io.cedarleaf.tx.cli.operator;

import static org.assertj.core.api.Assertions.assertThat;

import com.linecorp.armeria.server.Server;
import com.linecorp.armeria.server.grpc.GrpcService;
import io.cedarleaf.tx.api.proto.CedartxAdminGrpc;
import io.cedarleaf.tx.api.proto.CedartxGrpc;
import io.cedarleaf.tx.api.proto.ClusterMap;
import io.cedarleaf.tx.api.proto.NodeStatus;
import io.cedarleaf.tx.api.proto.NodeStatusRequest;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.proto.Response;
import io.cedarleaf.tx.api.proto.SetDrainingRequest;
import io.cedarleaf.tx.cli.operator.TestCluster.Reply;
import io.cedarleaf.tx.testing.DetectsMutation;
import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The only node is a fake, which fails or forgets the drain once that has begun. */
class DrainCommandTest {
  private volatile boolean isDraining;
  private volatile boolean restartsNode;
  private volatile String endpoint;

  @ParameterizedTest
  @CsvSource({"false, Node 0 does not answer", "true, node 0 is no longer draining"})
  @DetectsMutation(
      name = "operator-drain-restarted-node",
      rule = "A drain fails if a restart has ended it.")
  @DetectsMutation(
      name = "operator-drain-silent-node",
      rule = "A drain does not end while its node is silent.")
  void failsIfTheNodeStopsAnswering(boolean restartsNode, String expectedMessage) {
    this.restartsNode = restartsNode;
    var service =
        GrpcService.builder().addService(new FakeAdminService()).addService(new FakeMapService());
    try (Server server =
        Server.builder()
            .http(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))
            .service(service.build())
            .build()) {
      server.start().join();
      endpoint = Ports.HOST + ":" + server.activeLocalPort();

      Reply reply =
          TestCluster.runCommand(
              "node", "drain", "--node=0", "--force", "--timeout=1s", "--endpoints=" + endpoint);

      assertThat(reply.text()).contains(expectedMessage);
      assertThat(reply.status()).isOne();
    }
  }

  private final class FakeMapService extends CedartxGrpc.CedartxImplBase {
    @Override
    public void execute(Request request, StreamObserver<Response> response) {
      ClusterMap.Builder map = ClusterMap.newBuilder().setClusterId("fake").setVersion(1);
      map.addNodesBuilder().setClientAddress(endpoint);
      map.getMetadataBuilder().addNodeIds(0);
      response.onNext(Response.newBuilder().setClusterMap(map).build());
      response.onCompleted();
    }
  }

  private final class FakeAdminService extends CedartxAdminGrpc.CedartxAdminImplBase {
    @Override
    public void getNodeStatus(NodeStatusRequest request, StreamObserver<NodeStatus> response) {
      if (isDraining) {
        response.onError(Status.UNAVAILABLE.asRuntimeException());
        return;
      }
      response.onNext(NodeStatus.getDefaultInstance());
      response.onCompleted();
    }

    @Override
    public void setDraining(SetDrainingRequest request, StreamObserver<NodeStatus> response) {
      isDraining = !restartsNode;
      response.onNext(NodeStatus.getDefaultInstance());
      response.onCompleted();
    }
  }
}
