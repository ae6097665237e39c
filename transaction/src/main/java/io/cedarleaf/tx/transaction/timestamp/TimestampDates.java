package io.cedarleaf.tx.transaction.timestamp;

import io.cedarleaf.tx.api.proto.ClockHistory;
import io.cedarleaf.tx.api.proto.DateCorrection;
import io.cedarleaf.tx.transaction.runtime.Timestamps;
import java.util.Optional;

/**
 * Converts between timestamps and dates, which differ after a step of the wall clocks. A date has
 * the unit and the origin of a timestamp.
 */
public final class TimestampDates {
  /** The oracle's clock loses at most this fraction on the monotonic clock. */
  static final int LOSS_DIVISOR = 10;

  private TimestampDates() {}

  /** Returns timestamp minus its date. */
  public static long computeLead(ClockHistory history, long timestamp) {
    for (DateCorrection correction : history.getCorrectionsList().reversed()) {
      if (timestamp - correction.getTimestamp() >= 0) {
        return computeLead(correction, timestamp);
      }
    }
    return 0;
  }

  private static long computeLead(DateCorrection correction, long timestamp) {
    long elapsedInterval = timestamp - correction.getTimestamp();
    return reduceLead(
        correction,
        elapsedInterval / (LOSS_DIVISOR - 1),
        elapsedInterval / (Timestamps.GAIN_DIVISOR + 1));
  }

  /**
   * Returns the date from which a metric counts the age of timestamp. It is never above timestamp,
   * so that a wrong forward step of the clocks hides no age.
   *
   * @param correction the latest one, or the default instance
   */
  public static long removeLead(DateCorrection correction, long timestamp) {
    long laterTimestamp = Math.max(timestamp, correction.getTimestamp());
    return Math.min(timestamp, laterTimestamp - computeLead(correction, laterTimestamp));
  }

  /** Returns a correction that says that the commits up to date are unknown. */
  public static Optional<DateCorrection> findUncertainty(ClockHistory history, long date) {
    return history.getCorrectionsList().stream()
        .filter(c -> c.getUncertainStartDate() < date && date < c.getUncertainEndDate())
        .findFirst()
        .or(() -> findSkippedDates(history, date));
  }

  /** Unlike a downtime, a forward step skips dates at which there may have been commits. */
  private static Optional<DateCorrection> findSkippedDates(ClockHistory history, long date) {
    int nextIndex = findCorrectionIndex(history, date) + 1;
    if (nextIndex == history.getCorrectionsCount()) {
      return Optional.empty();
    }
    DateCorrection next = history.getCorrections(nextIndex);
    long lastTimestamp = next.getTimestamp() - 1;
    long lastDate = lastTimestamp - computeLead(history, lastTimestamp);
    // mutation date-skipped-by-step: replace condition with `true`
    if (next.getLeadInterval() >= 0 || date <= lastDate) {
      return Optional.empty();
    }
    return Optional.of(
        next.toBuilder()
            .setUncertainStartDate(lastDate)
            .setUncertainEndDate(getDate(next))
            .build());
  }

  /** Returns the highest timestamp up to date, unless findUncertainty has a result. */
  public static long findTimestamp(ClockHistory history, long date) {
    int index = findCorrectionIndex(history, date);
    long timestamp = date;
    if (index >= 0) {
      DateCorrection correction = history.getCorrections(index);
      long elapsedInterval = date - getDate(correction);
      timestamp +=
          reduceLead(
              correction,
              elapsedInterval / LOSS_DIVISOR,
              elapsedInterval / Timestamps.GAIN_DIVISOR);
    }
    return index + 1 == history.getCorrectionsCount()
        ? timestamp
        : Math.min(timestamp, history.getCorrections(index + 1).getTimestamp() - 1);
  }

  /** Returns the index of the newest correction whose date is at most date, or -1. */
  private static int findCorrectionIndex(ClockHistory history, long date) {
    int index = history.getCorrectionsCount() - 1;
    while (index >= 0 && getDate(history.getCorrections(index)) > date) {
      index--;
    }
    return index;
  }

  private static long getDate(DateCorrection correction) {
    return correction.getTimestamp() - correction.getLeadInterval();
  }

  private static long reduceLead(
      DateCorrection correction, long lostInterval, long gainedInterval) {
    long lead = correction.getLeadInterval();
    return lead >= 0 ? Math.max(0, lead - lostInterval) : Math.min(0, lead + gainedInterval);
  }
}
