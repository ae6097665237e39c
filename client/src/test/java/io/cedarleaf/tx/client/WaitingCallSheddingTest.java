package io.cedarleaf.tx.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.cedarleaf.tx.api.Limits;
import io.cedarleaf.tx.api.proto.ReadResult;
import io.cedarleaf.tx.api.proto.RefusalCode;
import io.cedarleaf.tx.api.proto.Response;
import io.cedarleaf.tx.api.proto.ScanRequest;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Calls that wait at a node must not keep the client shedding once an overload has ended. */
class WaitingCallSheddingTest {
  private final FakeCluster cluster = new FakeCluster();
  private final CedartxClient client = cluster.createConnectedClient();

  @Test
  void shedsNoReadBesideWaitingWatchesAfterOverload() {
    startWatches(200);
    cluster.handler = request -> Responses.createRefusal(RefusalCode.OVERLOADED, "full");
    startWatches(50);
    Response page = Response.newBuilder().setReadResult(ReadResult.getDefaultInstance()).build();
    cluster.handler = request -> request.hasRead() ? page : null;
    cluster.advanceMillis(5_000);

    var read = client.read(List.of(FakeCluster.NOTE));
    cluster.advanceMillis(1_000);

    assertThat(read).isDone();
    String failure = read.handle((result, error) -> error == null ? "" : error.toString()).join();
    assertThat(failure).isEmpty();
  }

  private void startWatches(int watchCount) {
    ScanRequest watch =
        ScanRequest.newBuilder()
            .setPartition(FakeCluster.NOTE.getPartition())
            .setChangedSince(4_096)
            .setWaitMillis(Limits.MAX_WAIT_MILLIS)
            .build();
    for (int count = 0; count < watchCount; count++) {
      var unused = client.scan(watch);
    }
    cluster.advanceMillis(500);
  }
}
