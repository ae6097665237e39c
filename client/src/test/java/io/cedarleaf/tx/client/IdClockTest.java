package io.cedarleaf.tx.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.cedarleaf.tx.api.CommitTimes;
import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.proto.ReadResult;
import io.cedarleaf.tx.api.proto.Response;
import java.util.List;
import org.junit.jupiter.api.Test;

class IdClockTest {
  private static final long CLUSTER_MILLIS = 1_900_000_000_000L;

  private final FakeCluster cluster = new FakeCluster();
  private final CedartxClient client = cluster.createConnectedClient();

  @Test
  void datesIdsByTheClusterOnceItIsFarAhead() {
    assertThat(generateIdMillis()).isEqualTo(cluster.getEpochMillis());

    long offsetMillis = CLUSTER_MILLIS - cluster.getEpochMillis();
    readAt(CLUSTER_MILLIS);
    readAt(CLUSTER_MILLIS - 50_000);
    cluster.advanceMillis(60_000);

    assertThat(generateIdMillis() - cluster.getEpochMillis())
        .isBetween(offsetMillis - 100, offsetMillis);
  }

  private void readAt(long epochMillis) {
    long snapshot =
        (epochMillis * 1_000 - CommitTimes.ORIGIN_EPOCH_MICROS) * CommitTimes.UNITS_PER_MICROSECOND;
    var result = ReadResult.newBuilder().setSnapshot(snapshot);
    cluster.handler = request -> Response.newBuilder().setReadResult(result).build();
    cluster.getResult(client.read(List.of(Steps.key("note", ""))));
  }

  private long generateIdMillis() {
    return client.generateId("note").getHigh() >>> 16;
  }
}
