package io.cedarleaf.tx.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import io.cedarleaf.tx.transaction.runtime.TransactionOptions;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class StalledShardBacklogTest extends Scenario {
  /** What the viral counter's loop receives at the peak. */
  private static final int REQUESTS_PER_SECOND = 18_000;

  @Test
  void holdsFiveSecondsOfTheViralCountersRequests() {
    TestNode gateway = cluster.addGateway(TransactionOptions.DEFAULT);
    network.hold(TestNetwork.isTo(home.getLeader()));

    List<PendingResponse> reads =
        Stream.generate(() -> submit(gateway, createRead(0, HOME_KEY)))
            .limit(5 * REQUESTS_PER_SECOND)
            .toList();
    cluster.advanceMillis(1_000);

    assertThat(reads.stream().filter(PendingResponse::isDone).count()).isZero();
  }
}
