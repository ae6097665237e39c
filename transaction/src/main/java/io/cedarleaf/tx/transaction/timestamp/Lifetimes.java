package io.cedarleaf.tx.transaction.timestamp;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import io.cedarleaf.tx.api.proto.ClockHistory;
import io.cedarleaf.tx.api.proto.ClockJump;
import io.cedarleaf.tx.transaction.runtime.Timestamps;
import java.time.Duration;
import java.util.List;

/**
 * Decides which lifetimes have ended at nowTimestamp. Timestamps can jump without any time passing,
 * so all work that deletes something by its age asks this class.
 *
 * @param history must have every jump up to nowTimestamp
 */
public record Lifetimes(ClockHistory history, long nowTimestamp) {
  /** How long the host clocks must stand by a jump, so that an operator can correct them. */
  static final long CONFIRMATION_INTERVAL = Timestamps.toInterval(Duration.ofHours(1));

  /** Returns whether a lifetime from startTimestamp to deadline has ended. */
  public boolean hasEnded(long startTimestamp, long deadline) {
    long excludedInterval = 0;
    for (ClockJump jump : history.getJumpsList()) {
      // mutation lifetime-value-jump: replace condition with `false`
      if (startTimestamp < jump.getEndTimestamp()) {
        excludedInterval += jump.getExcludedInterval();
      }
    }
    return deadline <= nowTimestamp - Math.max(0, excludedInterval);
  }

  /** Returns history, preceded by the jumps that a shard has inherited from a restore's source. */
  public static ClockHistory addJumps(List<ClockJump> inheritedJumps, ClockHistory history) {
    return history.toBuilder()
        .clearJumps()
        .addAllJumps(inheritedJumps)
        .addAllJumps(history.getJumpsList())
        .build();
  }

  /** Returns a timestamp, or 0, up to which all timestamps have at least the given age. */
  public long findMaxTimestamp(Duration age) {
    if (MICROSECONDS.convert(age) > nowTimestamp / Timestamps.ORACLE_SPACING) {
      return 0;
    }
    long timestamp = nowTimestamp - Timestamps.toInterval(age);
    for (ClockJump jump : history.getJumpsList().reversed()) {
      // mutation lifetime-age-jump: replace condition with `false`
      if (timestamp < jump.getEndTimestamp()) {
        timestamp -= jump.getExcludedInterval();
      }
    }
    return Math.max(0, timestamp);
  }

  /** Returns a Unix time that has passed even if the unconfirmed jumps were wrong. */
  public long computeConfirmedEpochMicros() {
    // mutation lifetime-confirmed-date: delete `- sumUnconfirmedIntervals()`
    return Timestamps.toEpochMicros(
        nowTimestamp
            - Math.max(0, TimestampDates.computeLead(history, nowTimestamp))
            - sumUnconfirmedIntervals());
  }

  /** A jump that never counts toward lifetimes still moves the date, and may be as wrong. */
  long sumUnconfirmedIntervals() {
    long totalInterval = 0;
    long timestampWithoutLaterJumps = nowTimestamp;
    for (ClockJump jump : history.getJumpsList().reversed()) {
      boolean isRecent =
          timestampWithoutLaterJumps - jump.getEndTimestamp() < CONFIRMATION_INTERVAL;
      // mutation lifetime-recent-jump-date: replace `isRecent` with `false`
      totalInterval += isRecent ? jump.getInterval() : jump.getUnconfirmedInterval();
      timestampWithoutLaterJumps -= jump.getInterval();
    }
    return totalInterval;
  }
}
