package io.cedarleaf.tx.storage.file;

import java.util.function.DoubleSupplier;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;

/**
 * Paces one node's background I/O, so that none of its bursts delays the logs' syncs. RocksDB's
 * flushes and compactions share the rate with all work that calls {@link #chargeBytes}.
 *
 * <p>The rate is twice the average of about the last minute. Work that keeps exhausting it thus
 * doubles it every 42 s, and whoever cannot wait that long suspends the pacing. Thread-safe.
 */
public final class IoBudget {
  public static final long MIN_BYTES_PER_SECOND = 32 << 20;
  static final long UNPACED_BYTES_PER_SECOND = 2L << 30;
  private static final double DEMAND_FACTOR = 2;
  private static final double AVERAGE_SECONDS = 60;
  private static final double NANOS_PER_SECOND = 1e9;

  /** Has no delays, for a simulation. */
  public static final IoBudget UNPACED = createUnpaced();

  /** Close it once. */
  public interface Suspension extends AutoCloseable {
    @Override
    void close();
  }

  private final LongSupplier nanoClock;
  private final LongConsumer databaseRateListener;
  private double averageRate;
  private double databaseRate = MIN_BYTES_PER_SECOND;
  private double stepRate = MIN_BYTES_PER_SECOND;
  private long chargedBytes;
  private long lastDatabaseBytes;
  private long lastUpdateNanos;
  private long nextStepNanos;
  private int suspensionCount;

  /** databaseRateListener receives RocksDB's share, in bytes per second. */
  public IoBudget(LongSupplier nanoClock, LongConsumer databaseRateListener) {
    this.nanoClock = nanoClock;
    this.databaseRateListener = databaseRateListener;
    lastUpdateNanos = nanoClock.getAsLong();
    nextStepNanos = lastUpdateNanos;
  }

  private static IoBudget createUnpaced() {
    var budget = new IoBudget(() -> 0, _ -> {});
    var _ = budget.suspendPacing();
    return budget;
  }

  /**
   * Records that one step, which should have at most 1 MiB, has read or written sizeBytes. Returns
   * the nanoseconds to wait before the next step. Does not block.
   */
  public synchronized long chargeBytes(long sizeBytes) {
    chargedBytes += sizeBytes;
    long nowNanos = nanoClock.getAsLong();
    long delayNanos =
        suspensionCount > 0
            ? 0
            : Math.max(0, nextStepNanos - nowNanos) + computeNanos(sizeBytes, stepRate);
    nextStepNanos = nowNanos + delayNanos;
    return delayNanos;
  }

  /** Removes the limit until the result is closed. For work that writes are about to wait for. */
  public synchronized Suspension suspendPacing() {
    changeSuspensionCount(1);
    return () -> changeSuspensionCount(-1);
  }

  /** Returns how long RocksDB would now take to write sizeBytes; 0 while pacing is suspended. */
  public synchronized long getDatabaseNanos(long sizeBytes) {
    return suspensionCount > 0 ? 0 : computeNanos(sizeBytes, databaseRate);
  }

  /** Returns the share of a drain of sizeBytes, starting now, that the present rate completes. */
  public synchronized DoubleSupplier estimateProgress(long sizeBytes) {
    long startNanos = nanoClock.getAsLong();
    // The memtable and then the flush each take about as long as the rate allows.
    double durationNanos = 1 + 2.0 * computeNanos(sizeBytes, databaseRate);
    return () -> (nanoClock.getAsLong() - startNanos) / durationNanos;
  }

  /** Call it several times a second, with the total that RocksDB has written. */
  public synchronized void updateRates(long totalDatabaseBytes) {
    long nowNanos = nanoClock.getAsLong();
    double seconds = Math.max(1, nowNanos - lastUpdateNanos) / NANOS_PER_SECOND;
    double databaseUse = (totalDatabaseBytes - lastDatabaseBytes) / seconds;
    double stepUse = chargedBytes / seconds;
    lastUpdateNanos = nowNanos;
    lastDatabaseBytes = totalDatabaseBytes;
    chargedBytes = 0;
    averageRate += (databaseUse + stepUse - averageRate) * Math.min(1, seconds / AVERAGE_SECONDS);
    double rate =
        Math.clamp(DEMAND_FACTOR * averageRate, MIN_BYTES_PER_SECOND, UNPACED_BYTES_PER_SECOND);
    // Each side gets what the other leaves, and at least half.
    databaseRate = rate - Math.min(rate / 2, stepUse);
    stepRate = rate - Math.min(rate / 2, databaseUse);
    publishDatabaseRate();
  }

  private synchronized void changeSuspensionCount(int change) {
    suspensionCount += change;
    publishDatabaseRate();
  }

  private void publishDatabaseRate() {
    databaseRateListener.accept(
        suspensionCount > 0 ? UNPACED_BYTES_PER_SECOND : (long) databaseRate);
  }

  private static long computeNanos(long sizeBytes, double bytesPerSecond) {
    return (long) (sizeBytes * NANOS_PER_SECOND / bytesPerSecond);
  }
}
