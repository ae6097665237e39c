package io.cedarleaf.tx.storage.file;

import static io.cedarleaf.tx.storage.file.IoBudget.MIN_BYTES_PER_SECOND;
import static io.cedarleaf.tx.storage.file.IoBudget.UNPACED_BYTES_PER_SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.cedarleaf.tx.storage.kv.BufferedStore;
import io.cedarleaf.tx.storage.kv.RocksResources;
import io.cedarleaf.tx.storage.kv.RocksStore;
import io.cedarleaf.tx.storage.kv.Table;
import io.cedarleaf.tx.storage.kv.WriteBatch;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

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
  void estimatesTheProgressOfADrainFromTheRate() {
    var progress = budget.estimateProgress(4 * MIN_BYTES_PER_SECOND);
    nowNanos += 2 * SECOND_NANOS;

    assertThat(progress.getAsDouble()).isCloseTo(0.25, withinPercentage(1));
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

  @Test
  void pacesADrainUntilTheOtherBufferFills(@TempDir Path directory) throws IOException {
    var drains = new ArrayDeque<Runnable>();
    try (var resources = new RocksResources(16 << 20);
        var store =
            new BufferedStore(RocksStore.open(directory, resources), drains::add, () -> {})) {
      int bufferBytes = (int) store.getWriteBufferBytes();
      store.write(createPut(1, bufferBytes));
      store.write(createPut(2, bufferBytes / 16));
      assertThat(resources.rateLimiter.getBytesPerSecond()).isEqualTo(MIN_BYTES_PER_SECOND);

      store.write(createPut(3, bufferBytes / 4 * 3));
      assertThat(resources.rateLimiter.getBytesPerSecond()).isEqualTo(UNPACED_BYTES_PER_SECOND);

      drains.remove().run();
      assertThat(resources.rateLimiter.getBytesPerSecond()).isEqualTo(MIN_BYTES_PER_SECOND);
      assertThat(resources.rateLimiter.getTotalBytesThrough()).isGreaterThan(bufferBytes);
    }
  }

  private void advanceSecond(long writtenBytes) {
    nowNanos += SECOND_NANOS;
    databaseBytes += writtenBytes;
    budget.updateRates(databaseBytes);
  }

  /** The value is incompressible, so that a table file is at least as large. */
  private static WriteBatch createPut(long key, int valueBytes) {
    byte[] value = new byte[valueBytes];
    new SplittableRandom(key).nextBytes(value);
    return new WriteBatch().addPut(Table.DATA, Longs.toByteArray(key), ByteString.copyFrom(value));
  }
}
