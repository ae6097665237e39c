package io.cedarleaf.tx.cli.operator;

import static org.assertj.core.api.Assertions.assertThat;

import com.linecorp.armeria.server.Server;
import com.linecorp.armeria.server.grpc.GrpcService;
import io.cedarleaf.tx.api.proto.CedartxAdminGrpc;
import io.cedarleaf.tx.api.proto.NodeStatus;
import io.cedarleaf.tx.api.proto.NodeStatusRequest;
import io.cedarleaf.tx.api.proto.ReplicaStatus;
import io.cedarleaf.tx.api.proto.TrustDiskRequest;
import io.cedarleaf.tx.cli.operator.TestCluster.Reply;
import io.grpc.stub.StreamObserver;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Which replicas trust-disk selects and warns of, against a node that only reports a status. */
class TrustDiskCommandTest {
  private static final String INCONSISTENCY_WARNING = "right or wrong, will replace";
  private static final String DATA_LOSS_WARNING = "are lost even if this";

  private final List<ReplicaStatus> replicas = new CopyOnWriteArrayList<>();
  private final List<TrustDiskRequest> requests = new CopyOnWriteArrayList<>();
  private final Server server =
      Server.builder()
          .http(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))
          .service(GrpcService.builder().addService(new FakeAdminService()).build())
          .build();

  @BeforeEach
  void startServer() {
    server.start().join();
    addReplica(ReplicaStatus.newBuilder().setServing(true));
  }

  @AfterEach
  void stopServer() {
    var _ = server.closeAsync();
  }

  @Test
  void refusesInconsistentReplicasUnlessDataLossIsAccepted() {
    addReplica(ReplicaStatus.newBuilder().setInconsistent(true));
    addReplica(ReplicaStatus.newBuilder().setInconsistent(true).setRecovering(true));

    Reply reply = runTrustDisk("--yes");

    assertThat(reply.status()).isOne();
    assertThat(reply.text())
        .contains("nothing changed", "Refused its replicas of groups [1, 2]", "--accept-data-loss");
    assertThat(requests).isEmpty();
  }

  @Test
  void trustsARecoveringReplicaBesideAnInconsistentOne() {
    addReplica(ReplicaStatus.newBuilder().setInconsistent(true));
    addReplica(ReplicaStatus.newBuilder().setRecovering(true));

    Reply reply = runTrustDisk("--yes");

    assertThat(reply.status()).isOne();
    assertThat(reply.text())
        .contains("Declared the disk", "Refused its replicas of groups [1],")
        .doesNotContain(INCONSISTENCY_WARNING, DATA_LOSS_WARNING);
    assertThat(requests).extracting(TrustDiskRequest::getAcceptDataLoss).containsExactly(false);
  }

  @Test
  void warnsOfInconsistentReplicasBeforeItAsksForConfirmation() {
    addReplica(ReplicaStatus.newBuilder().setInconsistent(true));
    addReplica(ReplicaStatus.newBuilder().setRecovering(true).setLacksData(true));

    Reply unconfirmed = runTrustDisk("--accept-data-loss");
    assertThat(unconfirmed.status()).isNotZero();
    assertThat(unconfirmed.text())
        .contains("The replicas of groups [1] differ", INCONSISTENCY_WARNING, DATA_LOSS_WARNING);
    assertThat(requests).isEmpty();

    Reply confirmed = runTrustDisk("--accept-data-loss", "--yes");
    assertThat(confirmed.status()).isZero();
    assertThat(confirmed.text()).doesNotContain("Refused");
    assertThat(requests).extracting(TrustDiskRequest::getAcceptDataLoss).containsExactly(true);
  }

  @Test
  void trustsAnInconsistentReplicaThatIsNotRecovering() {
    addReplica(ReplicaStatus.newBuilder().setInconsistent(true));

    Reply reply = runTrustDisk("--accept-data-loss", "--yes");

    assertThat(reply.status()).isZero();
    assertThat(reply.text()).contains(INCONSISTENCY_WARNING);
    assertThat(requests).extracting(TrustDiskRequest::getAcceptDataLoss).containsExactly(true);
  }

  @Test
  void sendsAnAcceptedLossToAnAdmittedReplicaThatIsBlocked() {
    addReplica(ReplicaStatus.newBuilder().setBlockedByDataLoss(true));

    assertThat(runTrustDisk("--yes").text()).contains("nothing changed");
    assertThat(runTrustDisk("--accept-data-loss", "--yes").status()).isZero();

    assertThat(requests).extracting(TrustDiskRequest::getAcceptDataLoss).containsExactly(true);
  }

  @Test
  void reportsQuarantinedReplicasThatHaveNoOtherLeader() {
    for (int leaderId : List.of(-1, 0, 1)) {
      addReplica(ReplicaStatus.newBuilder().setQuarantined(true).setLeaderId(leaderId));
    }

    Reply reply = runTrustDisk("--accept-data-loss", "--yes");

    assertThat(reply.status()).isOne();
    assertThat(reply.text()).contains("groups [1, 2], which stay quarantined");
  }

  /** The replica's group is the number of earlier calls. */
  private void addReplica(ReplicaStatus.Builder replica) {
    replicas.add(replica.setGroup(replicas.size()).setLastIndex(10).build());
  }

  private Reply runTrustDisk(String... options) {
    var arguments =
        new ArrayList<>(
            List.of("node", "trust-disk", "--endpoints=127.0.0.1:" + server.activeLocalPort()));
    arguments.addAll(List.of(options));
    return TestCluster.runCommand(arguments.toArray(String[]::new));
  }

  private final class FakeAdminService extends CedartxAdminGrpc.CedartxAdminImplBase {
    @Override
    public void getNodeStatus(NodeStatusRequest request, StreamObserver<NodeStatus> response) {
      response.onNext(NodeStatus.newBuilder().addAllReplicas(replicas).build());
      response.onCompleted();
    }

    @Override
    public void trustDisk(TrustDiskRequest request, StreamObserver<NodeStatus> response) {
      requests.add(request);
      getNodeStatus(NodeStatusRequest.getDefaultInstance(), response);
    }
  }
}
