package io.cedarleaf.tx.server.loop.disk;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.cedarleaf.tx.testing.DetectsMutation;
import org.junit.jupiter.api.Test;

class RepairPacerTest {
  private static final long RATE = 8 << 20;
  private static final long START_NANOS = 5_000;

  private final RepairPacer pacer = new RepairPacer();

  @Test
  @DetectsMutation(
      name = "repair-yields",
      rule = "Snapshots and comparisons slow down while a loop with writes lags.")
  void delaysReadsOnlyWhileALoopWithWritesLags() {
    recordTicks(/* lagMillis= */ 5, RATE);
    assertThat(measureDelayMillis()).isBetween(950L, 1_000L);

    recordTicks(/* lagMillis= */ 1, RATE);
    assertThat(measureDelayMillis()).isZero();
  }

  @Test
  void delaysNothingWithoutWrites() {
    recordTicks(/* lagMillis= */ 5, /* catchUpRate= */ 0);

    assertThat(measureDelayMillis()).isZero();
  }

  private void recordTicks(long lagMillis, long catchUpRate) {
    for (int count = 0; count < 100; count++) {
      pacer.recordTick(MILLISECONDS.toNanos(lagMillis), catchUpRate);
    }
  }

  private long measureDelayMillis() {
    return (pacer.addWork(RATE, START_NANOS) - START_NANOS) / 1_000_000;
  }
}
