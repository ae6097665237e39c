package io.cedarleaf.tx.server.loop.context;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.cedarleaf.tx.testing.DetectsMutation;
import io.cedarleaf.tx.transaction.runtime.ReplicatedLog;
import org.junit.jupiter.api.Test;

class BackgroundPacerTest {
  private static final int WRITE_RATE = 20 << 20;

  private final BackgroundPacer pacer = new BackgroundPacer(new SharedRate());
  private long nowNanos;
  private int diskSeconds = ReplicatedLog.AMPLE_DISK_SECONDS;

  @Test
  @DetectsMutation(
      name = "repair-yields",
      rule = "Background work slows down as the ticks of a loop with writes become late.")
  void delaysReadsMoreAsALoopWithWritesLags() {
    assertThat(measureDelayMillis(/* lagMillis= */ 1, WRITE_RATE)).isZero();
    assertThat(measureDelayMillis(/* lagMillis= */ 2, WRITE_RATE)).isBetween(280L, 340L);
    assertThat(measureDelayMillis(/* lagMillis= */ 4, WRITE_RATE)).isBetween(950L, 1_000L);
    assertThat(measureDelayMillis(/* lagMillis= */ 7, WRITE_RATE)).isBetween(1_950L, 2_000L);
  }

  @Test
  void endsTheDelayOnceTheLagFalls() {
    assertThat(measureDelayMillis(/* lagMillis= */ 7, WRITE_RATE)).isPositive();
    assertThat(measureDelayMillis(/* lagMillis= */ 0, WRITE_RATE)).isZero();
  }

  @Test
  void leavesHalfTheWriteRateUnderAnyOverload() {
    assertThat(measureDelayMillis(/* lagMillis= */ 500, WRITE_RATE)).isBetween(1_950L, 2_000L);
  }

  @Test
  void yieldsLessAsTheDiskFills() {
    diskSeconds = 30;

    assertThat(measureDelayMillis(/* lagMillis= */ 500, WRITE_RATE)).isBetween(450L, 500L);
  }

  @Test
  void delaysNothingWithoutWrites() {
    assertThat(measureDelayMillis(/* lagMillis= */ 5, /* writeRate= */ 0)).isZero();
  }

  /** Returns the delay after a read of one second of writes. */
  private long measureDelayMillis(long lagMillis, int writeRate) {
    for (int count = 0; count < 500; count++) {
      nowNanos += TickTimer.TICK_NANOS;
      pacer.recordTick(MILLISECONDS.toNanos(lagMillis), (double) writeRate, diskSeconds);
    }
    return (pacer.addWork(WRITE_RATE, nowNanos) - nowNanos) / 1_000_000;
  }
}
