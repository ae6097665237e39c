package io.cedarleaf.tx.transaction.intent;

import com.google.common.collect.TreeMultiset;
import com.google.common.math.LongMath;
import io.cedarleaf.tx.api.CounterBounds;
import java.util.Comparator;

/** What the bounds of a counter's intents demand of its total with all pending deltas. */
final class PendingBounds {
  // Each is an intent's bound, less the part of its delta that the extreme total does not include.
  private final TreeMultiset<Long> minimums = TreeMultiset.create(Comparator.reverseOrder());
  private final TreeMultiset<Long> maximums = TreeMultiset.create();

  /** sign is 1 to add the bounds of an intent with delta, and -1 to remove them. */
  void countBounds(CounterBounds bounds, long delta, int sign) {
    long minimum = LongMath.saturatedSubtract(bounds.minimum(), Math.max(delta, 0));
    long maximum = LongMath.saturatedSubtract(bounds.maximum(), Math.min(delta, 0));
    minimums.setCount(minimum, minimums.count(minimum) + sign);
    maximums.setCount(maximum, maximums.count(maximum) + sign);
  }

  boolean isEmpty() {
    return minimums.isEmpty();
  }

  /** Returns the least permitted total with all negative pending deltas. */
  long getMinimum() {
    return minimums.elementSet().first();
  }

  /** Returns the highest permitted total with all positive pending deltas. */
  long getMaximum() {
    return maximums.elementSet().first();
  }
}
