package io.cedarleaf.tx.transaction;

import static com.google.common.base.Verify.verify;
import static java.util.Objects.requireNonNull;

import io.cedarleaf.tx.storage.ShardStore.Delta;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The committed adds of one counter: a folded base, and the later deltas in timestamp order. */
final class Counter {
  static final int MAX_DELTA_COUNT = 1 << 16;

  private final List<Delta> deltas;
  private long foldTimestamp;
  private long baseTimestamp;
  private long total;

  /** The earliest tick at which to try the next fold. */
  long nextFoldTick;

  Counter(long baseTimestamp, long baseTotal, List<Delta> deltas) {
    this.baseTimestamp = baseTimestamp;
    this.foldTimestamp = baseTimestamp;
    this.deltas = new ArrayList<>(deltas);
    this.total = baseTotal;
    deltas.forEach(delta -> total += delta.amount());
  }

  long getTotal() {
    return total;
  }

  int getDeltaCount() {
    return deltas.size();
  }

  void addDelta(long timestamp, long amount) {
    verify(timestamp > foldTimestamp, "add at timestamp=%s is inside a fold", timestamp);
    total += amount;
    if (timestamp > baseTimestamp) {
      deltas.add(countDeltasUpTo(timestamp), new Delta(timestamp, amount));
    }
    if (deltas.size() > MAX_DELTA_COUNT) {
      // An intent that cannot be settled prevents folds. The store still has every delta.
      advanceBase(countDeltasUpTo(deltas.get(MAX_DELTA_COUNT / 2).timestamp()));
    }
  }

  private void advanceBase(int deltaCount) {
    baseTimestamp = deltas.get(deltaCount - 1).timestamp();
    deltas.subList(0, deltaCount).clear();
  }

  /** Returns the version and total at snapshot, or null if they are not in memory. */
  @Nullable Delta getTotalAt(long snapshot) {
    int count = countDeltasUpTo(snapshot);
    if (snapshot < baseTimestamp) {
      return null;
    }
    long sum = total;
    for (Delta later : deltas.subList(count, deltas.size())) {
      sum -= later.amount();
    }
    if (count == 0 && sum == 0) {
      // The base may be no add at all, but the key's initial absence or a deletion.
      return null;
    }
    return new Delta(count == 0 ? baseTimestamp : deltas.get(count - 1).timestamp(), sum);
  }

  /**
   * Folds the deltas up to closedTimestamp, if there are at least minDeltaCount, and returns the
   * new base. No add may arrive at or below closedTimestamp.
   */
  @Nullable Delta foldDeltas(long closedTimestamp, int minDeltaCount) {
    int count = countDeltasUpTo(closedTimestamp);
    if (count < minDeltaCount) {
      return null;
    }
    Delta base = requireNonNull(getTotalAt(closedTimestamp));
    advanceBase(count);
    foldTimestamp = baseTimestamp;
    return base;
  }

  /** Searches from the end, since callers ask about recent timestamps. */
  private int countDeltasUpTo(long timestamp) {
    int count = deltas.size();
    while (count > 0 && deltas.get(count - 1).timestamp() > timestamp) {
      count--;
    }
    return count;
  }
}
