package io.cedarleaf.tx.api;

import io.cedarleaf.tx.api.proto.Step;

/** The inclusive bounds of a counter's total. */
public record CounterBounds(long minimum, long maximum) {
  public static final CounterBounds NONE = new CounterBounds(Long.MIN_VALUE, Long.MAX_VALUE);

  public static CounterBounds atLeast(long minimum) {
    return new CounterBounds(minimum, Long.MAX_VALUE);
  }

  public static CounterBounds atMost(long maximum) {
    return new CounterBounds(Long.MIN_VALUE, maximum);
  }

  /** Returns these bounds, narrowed by those of step. Allocates nothing if it has none. */
  public CounterBounds intersect(Step step) {
    return step.hasMinimum() || step.hasMaximum()
        ? new CounterBounds(
            step.hasMinimum() ? Math.max(minimum, step.getMinimum()) : minimum,
            step.hasMaximum() ? Math.min(maximum, step.getMaximum()) : maximum)
        : this;
  }

  public boolean containsTotal(long total) {
    return minimum <= total && total <= maximum;
  }

  public boolean isUnbounded() {
    return minimum == Long.MIN_VALUE && maximum == Long.MAX_VALUE;
  }

  /** Sets the fields of step for the bounds that exclude any total. */
  public Step.Builder copyTo(Step.Builder step) {
    if (minimum != Long.MIN_VALUE) {
      step.setMinimum(minimum);
    }
    return maximum == Long.MAX_VALUE ? step : step.setMaximum(maximum);
  }
}
