package io.cedarleaf.tx.transaction.intent;

import static com.google.common.base.Verify.verify;
import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Longs;
import io.cedarleaf.tx.transaction.runtime.SortedLongs;
import io.cedarleaf.tx.transaction.runtime.Timestamps;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The committed adds of one counter: a folded base, and the later deltas in timestamp order. A read
 * is a binary search, since a backlog brings many deltas and many reads at old snapshots together.
 */
public final class Counter {
  static final int MAX_DELTA_COUNT = 1 << 18;
  private static final int HOT_DELTA_COUNT = 32;

  /** Folded deltas stay this long. Delayed reads would otherwise all go to the store. */
  private static final long HISTORY_INTERVAL = Timestamps.toInterval(Duration.ofSeconds(15));

  /** The sum of the adds up to timestamp, which is that of the newest of them. */
  public record Total(long timestamp, long amount) {}

  private long[] timestamps = new long[2];

  /** For each delta, the total up to and including it. */
  private long[] totals = new long[2];

  /** For each delta, see computeChecksum. A wrong total would reach all replicas in a fold. */
  private long[] checksums = new long[2];

  private int deltaCount;
  private long foldTimestamp;
  private long baseTimestamp;
  private long baseTotal;
  private long baseChecksum;

  /** The earliest oracle timestamp at which to try the next fold. */
  long nextFoldTimestamp;

  /**
   * Starts over with total, the sum of the adds committed so far, of which version is the newest.
   */
  Counter reset(long version, long total) {
    if (timestamps.length > HOT_DELTA_COUNT) {
      timestamps = new long[2];
      totals = new long[2];
      checksums = new long[2];
    }
    deltaCount = 0;
    foldTimestamp = 0;
    nextFoldTimestamp = 0;
    baseTimestamp = version;
    baseTotal = total;
    baseChecksum = computeChecksum(version, total);
    return this;
  }

  /** Returns whether the counter has had enough recent adds for its history to be worth keeping. */
  boolean isHot(long newestTimestamp) {
    return deltaCount >= HOT_DELTA_COUNT
        && newestTimestamp < timestamps[deltaCount - HOT_DELTA_COUNT] + HISTORY_INTERVAL;
  }

  long getTotal() {
    return verifyTotal(deltaCount);
  }

  int getUnfoldedCount() {
    return deltaCount - countDeltasUpTo(foldTimestamp);
  }

  void addDelta(long timestamp, long amount) {
    verify(timestamp > foldTimestamp, "add at timestamp=%s is inside a fold", timestamp);
    if (timestamp > baseTimestamp) {
      insertDelta(countDeltasUpTo(timestamp), timestamp, amount);
    } else {
      baseTotal += amount;
      baseChecksum += amount;
      addToTotals(0, amount);
    }
    if (deltaCount > MAX_DELTA_COUNT) {
      // An intent that cannot be settled prevents folds. The store still has every delta.
      advanceBase(countDeltasUpTo(timestamps[MAX_DELTA_COUNT / 2]));
    }
  }

  /** Returns the version and total at snapshot, or null if they are not in memory. */
  public @Nullable Total getTotalAt(long snapshot) {
    if (snapshot < baseTimestamp) {
      return null;
    }
    int count = countDeltasUpTo(snapshot);
    if (count == 0 && baseTotal == 0) {
      // The base may be no add at all, but the key's initial absence or a deletion.
      return null;
    }
    return new Total(count == 0 ? baseTimestamp : timestamps[count - 1], verifyTotal(count));
  }

  /**
   * Folds the deltas up to closedTimestamp, if there are at least minDeltaCount, and returns the
   * new base. No add may arrive at or below closedTimestamp.
   */
  @Nullable Total foldDeltas(long closedTimestamp, int minDeltaCount) {
    int count = countDeltasUpTo(closedTimestamp);
    if (count - countDeltasUpTo(foldTimestamp) < minDeltaCount) {
      return null;
    }
    Total base = requireNonNull(getTotalAt(closedTimestamp));
    foldTimestamp = base.timestamp();
    int expiredCount = countDeltasUpTo(foldTimestamp - HISTORY_INTERVAL);
    // Advancing the base moves every remaining delta.
    if (expiredCount > deltaCount / 4) {
      advanceBase(expiredCount);
    }
    return base;
  }

  /** Returns the total up to and including the first count deltas. */
  private long verifyTotal(int count) {
    long timestamp = count == 0 ? baseTimestamp : timestamps[count - 1];
    long total = count == 0 ? baseTotal : totals[count - 1];
    // mutation transaction-counter-checksum: delete statement
    verify(
        computeChecksum(timestamp, total) == (count == 0 ? baseChecksum : checksums[count - 1]),
        "a counter's total at timestamp=%s was altered in memory",
        timestamp);
    return total;
  }

  /** Linear in total, so an add adjusts it and preserves a mismatch. */
  private static long computeChecksum(long timestamp, long total) {
    return timestamp * 0x9E3779B97F4A7C15L + total;
  }

  private void insertDelta(int index, long timestamp, long amount) {
    timestamps = Longs.ensureCapacity(timestamps, deltaCount + 1, deltaCount);
    totals = Longs.ensureCapacity(totals, deltaCount + 1, deltaCount);
    System.arraycopy(timestamps, index, timestamps, index + 1, deltaCount - index);
    System.arraycopy(totals, index, totals, index + 1, deltaCount - index);
    checksums = Longs.ensureCapacity(checksums, deltaCount + 1, deltaCount);
    System.arraycopy(checksums, index, checksums, index + 1, deltaCount - index);
    deltaCount++;
    timestamps[index] = timestamp;
    totals[index] = verifyTotal(index);
    checksums[index] = computeChecksum(timestamp, totals[index]);
    addToTotals(index, amount);
  }

  private void addToTotals(int firstIndex, long amount) {
    for (int index = firstIndex; index < deltaCount; index++) {
      totals[index] += amount;
      checksums[index] += amount;
    }
  }

  private void advanceBase(int count) {
    baseTimestamp = timestamps[count - 1];
    baseTotal = totals[count - 1];
    baseChecksum = checksums[count - 1];
    deltaCount -= count;
    System.arraycopy(timestamps, count, timestamps, 0, deltaCount);
    System.arraycopy(totals, count, totals, 0, deltaCount);
    System.arraycopy(checksums, count, checksums, 0, deltaCount);
  }

  int countDeltasUpTo(long timestamp) {
    int count = SortedLongs.countUpTo(timestamps, 1, deltaCount, timestamp);
    // The result is right if the deltas on both sides of it are intact.
    verifyTotal(count);
    verifyTotal(Math.min(count + 1, deltaCount));
    return count;
  }
}
