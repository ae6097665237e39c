package io.cedarleaf.tx.workload.history;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Finds the highest timestamp that any client had received before a point in time. */
final class RealTimeOrder {
  /** The history index of a time that is compared with every history using the tolerance. */
  static final int ANY_HISTORY = -1;

  /** A response at timeNanos that carried timestamp. source describes it in counterexamples. */
  record Acknowledgment(long timeNanos, long timestamp, Object source) {
    @Override
    public String toString() {
      return "timestamp %d was received at %d ns from %s".formatted(timestamp, timeNanos, source);
    }
  }

  /** Per history and by time, the acknowledgments that raised its highest timestamp. */
  private final List<NavigableMap<Long, Acknowledgment>> maxima = new ArrayList<>();

  private final long toleranceNanos;

  RealTimeOrder(int historyCount, long toleranceNanos) {
    this.toleranceNanos = historyCount > 1 ? toleranceNanos : 0;
    for (int index = 0; index < historyCount; index++) {
      maxima.add(new TreeMap<>());
    }
  }

  /** Must be called in order of timeNanos for each history. */
  void addAcknowledgment(int historyIndex, long timeNanos, long timestamp, Object source) {
    var last = maxima.get(historyIndex).lastEntry();
    if (last == null || timestamp > last.getValue().timestamp()) {
      maxima.get(historyIndex).put(timeNanos, new Acknowledgment(timeNanos, timestamp, source));
    }
  }

  /** Returns the highest acknowledgment before timeNanos on the clock of historyIndex. */
  @Nullable Acknowledgment findHighestBefore(int historyIndex, long timeNanos) {
    Acknowledgment highest = null;
    for (int index = 0; index < maxima.size(); index++) {
      var entry =
          maxima.get(index).lowerEntry(timeNanos - (index == historyIndex ? 0 : toleranceNanos));
      if (entry != null
          && (highest == null || entry.getValue().timestamp() > highest.timestamp())) {
        highest = entry.getValue();
      }
    }
    return highest;
  }

  /** Returns a timestamp below that of every commit first sent at timeNanos, in any history. */
  long getTimestampBound(long timeNanos) {
    Acknowledgment highest = findHighestBefore(ANY_HISTORY, timeNanos);
    return highest == null ? 0 : highest.timestamp();
  }

  /** Returns true if firstNanos is before secondNanos, whichever clocks they are from. */
  boolean isBefore(long firstNanos, long secondNanos) {
    return firstNanos < secondNanos - toleranceNanos;
  }
}
