package io.cedarleaf.tx.transaction.gateway;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.cedarleaf.tx.api.proto.ClusterMap;
import io.cedarleaf.tx.transaction.TestCluster;
import io.cedarleaf.tx.transaction.runtime.LoopContext;
import io.cedarleaf.tx.transaction.runtime.TransactionOptions;
import org.junit.jupiter.api.Test;

final class ConcurrencyLimitTest {
  private final TestCluster cluster = new TestCluster(TransactionOptions.DEFAULT);
  private final ConcurrencyLimit limit =
      new ConcurrencyLimit(
          new LoopContext(
              cluster.addGateway(TransactionOptions.DEFAULT),
              ClusterMap.getDefaultInstance(),
              TransactionOptions.DEFAULT),
          10_000);

  @Test
  void fallsWhenReadsAndCommitsAreSlow() {
    int raisedLimit = runWindow(/* readMillis= */ 10, /* commitMillis= */ 10);
    assertThat(runWindow(/* readMillis= */ 200, /* commitMillis= */ 200)).isLessThan(raisedLimit);
  }

  @Test
  void doesNotFallWhenOnlyReadsAreSlow() {
    int raisedLimit = runWindow(/* readMillis= */ 10, /* commitMillis= */ 10);
    assertThat(runWindow(/* readMillis= */ 200, /* commitMillis= */ 10))
        .isGreaterThanOrEqualTo(raisedLimit);
  }

  /** Fills the limit with requests, a tenth of them commits, and returns the next limit. */
  private int runWindow(long readMillis, long commitMillis) {
    int requestCount = measureLimit();
    for (int index = 0; index < requestCount; index++) {
      boolean isCommit = index % 10 == 0;
      limit.recordLatency(MILLISECONDS.toNanos(isCommit ? commitMillis : readMillis), isCommit);
    }
    cluster.advanceMillis(50);
    limit.tick();
    return measureLimit();
  }

  private int measureLimit() {
    while (limit.hasCapacity()) {
      limit.acquire(1);
    }
    int requestCount = limit.getCost();
    limit.release(requestCount);
    return requestCount;
  }
}
