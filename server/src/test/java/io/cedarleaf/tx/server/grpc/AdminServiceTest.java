package io.cedarleaf.tx.server.grpc;

import static org.assertj.core.api.Assertions.assertThat;

import io.cedarleaf.tx.api.proto.NodeStatus;
import io.cedarleaf.tx.api.proto.TrustDiskRequest;
import io.cedarleaf.tx.testing.DetectsMutation;
import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class AdminServiceTest {
  @Test
  @DetectsMutation(
      name = "recovery-trust-disk-refusal",
      rule = "TrustDisk accepts no data loss, since that needs the checks of the command.")
  void refusesTrustDiskWithAnAcceptedLoss() {
    List<Status> errors = new ArrayList<>();
    var observer =
        new StreamObserver<NodeStatus>() {
          @Override
          public void onNext(NodeStatus status) {}

          @Override
          public void onError(Throwable error) {
            errors.add(Status.fromThrowable(error));
          }

          @Override
          public void onCompleted() {}
        };

    new AdminService(0)
        .trustDisk(TrustDiskRequest.newBuilder().setAcceptDataLoss(true).build(), observer);

    assertThat(errors).extracting(Status::getCode).containsExactly(Status.Code.INVALID_ARGUMENT);
    assertThat(errors.getFirst().getDescription()).contains("cluster recover --accept-data-loss");
  }
}
