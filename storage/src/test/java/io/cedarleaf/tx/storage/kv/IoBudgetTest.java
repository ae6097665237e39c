package io.cedarleaf.tx.storage.kv;

import static io.cedarleaf.tx.storage.kv.IoBudget.MIN_BYTES_PER_SECOND;
import static io.cedarleaf.tx.storage.kv.IoBudget.UNPACED_BYTES_PER_SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import org.junit.jupiter.api.Test;

class IoBudgetTest {
  private static final long SECOND_NANOS = 1_000_000_000;

  private long nowNanos;
  private long databaseRate = MIN_BYTES_PER_SECOND;
  private long databaseBytes;
  private final IoBudget budget = new IoBudget(() -> nowNanos, rate -> databaseRate = rate);

  @Test
  void queuesTheStepsOfAllCallersAndSavesNoCredit() {
    nowNanos += 100 * SECOND_NANOS;

    assertThat(budget.chargeBytes(MIN_BYTES_PER_SECOND / 100))
        .isCloseTo(SECOND_NANOS / 100, withinPercentage(1));
    assertThat(budget.chargeBytes(MIN_BYTES_PER_SECOND / 100))
        .isCloseTo(SECOND_NANOS / 50, withinPercentage(1));
  }

  @Test
  void followsTheDemandUpAndDown() {
    long demand = 10 * MIN_BYTES_PER_SECOND;
    for (int second = 0; second < 600; second++) {
      advanceSecond(Math.min(demand, databaseRate));
    }
    assertThat(databaseRate).isCloseTo(2 * demand, withinPercentage(1));

    for (int second = 0; second < 200; second++) {
      advanceSecond(0);
    }
    assertThat(databaseRate).isEqualTo(MIN_BYTES_PER_SECOND);
  }

  @Test
  void givesEachSideHalfWhileBothAreBusy() {
    budget.chargeBytes(MIN_BYTES_PER_SECOND);
    advanceSecond(MIN_BYTES_PER_SECOND);

    assertThat(databaseRate).isEqualTo(MIN_BYTES_PER_SECOND / 2);
    assertThat(budget.chargeBytes(MIN_BYTES_PER_SECOND)).isEqualTo(2 * SECOND_NANOS);
  }

  @Test
  void hasNoLimitUntilTheLastSuspensionEnds() {
    try (var _ = budget.suspendPacing()) {
      budget.suspendPacing().close();
      assertThat(budget.chargeBytes(1 << 30)).isZero();
      assertThat(databaseRate).isEqualTo(UNPACED_BYTES_PER_SECOND);
    }
    assertThat(databaseRate).isEqualTo(MIN_BYTES_PER_SECOND);
  }

  private void advanceSecond(long writtenBytes) {
    nowNanos += SECOND_NANOS;
    databaseBytes += writtenBytes;
    budget.updateRates(databaseBytes);
  }
}
