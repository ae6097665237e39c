package io.cedarleaf.tx.workload;

import io.cedarleaf.tx.workload.proto.GeneratorResult;
import io.cedarleaf.tx.workload.proto.TimestampBounds;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * The extreme timestamps of one generator in each interval of Unix time. They suffice to check
 * real-time order between generators, without a history. Thread-safe.
 */
final class RealTimeEvidence {
  private static final long INTERVAL_MILLIS = 50;

  private record Interval(int generatorIndex, TimestampBounds bounds) {
    long getStartMillis() {
      return bounds.getStartMillis();
    }
  }

  private final WallClock clock;
  private final long startMillis;
  private final List<TimestampBounds.Builder> intervals = new ArrayList<>();

  /** No request is sent before startNanos. */
  RealTimeEvidence(WallClock clock, long startNanos) {
    this.clock = clock;
    startMillis = clock.toUnixMillis(startNanos);
  }

  /** Checks that no request was ordered before one that had ended clockTolerance earlier. */
  static void verifyOrder(
      List<GeneratorResult> results, Duration clockTolerance, Violations violations) {
    List<Interval> sorted = new ArrayList<>();
    for (GeneratorResult result : results) {
      for (TimestampBounds bounds : result.getTimestampBoundsList()) {
        sorted.add(new Interval(result.getGeneratorIndex(), bounds));
      }
    }
    sorted.sort(Comparator.comparingLong(Interval::getStartMillis));
    var highest = new Interval(0, TimestampBounds.getDefaultInstance());
    int endedCount = 0;
    for (Interval interval : sorted) {
      long latestMillis = interval.getStartMillis() - clockTolerance.toMillis() - INTERVAL_MILLIS;
      for (; sorted.get(endedCount).getStartMillis() <= latestMillis; endedCount++) {
        Interval ended = sorted.get(endedCount);
        if (ended.bounds().getHighestEnded() > highest.bounds().getHighestEnded()) {
          highest = ended;
        }
      }
      TimestampBounds bounds = interval.bounds();
      if (bounds.hasLowestSent() && bounds.getLowestSent() < highest.bounds().getHighestEnded()) {
        violations.addViolation(
            "generator %d sent a request after %d ms that got timestamp %d, but generator %d had"
                + " received timestamp %d by %d ms",
            interval.generatorIndex(),
            interval.getStartMillis(),
            bounds.getLowestSent(),
            highest.generatorIndex(),
            highest.bounds().getHighestEnded(),
            highest.getStartMillis() + INTERVAL_MILLIS);
      }
    }
  }

  /** Records the commit timestamp or snapshot of a request that was not sent before sentNanos. */
  synchronized void recordTimestamp(long sentNanos, long endedNanos, long timestamp) {
    TimestampBounds.Builder sent = getInterval(sentNanos);
    if (!sent.hasLowestSent() || timestamp < sent.getLowestSent()) {
      sent.setLowestSent(timestamp);
    }
    TimestampBounds.Builder ended = getInterval(endedNanos);
    ended.setHighestEnded(Math.max(ended.getHighestEnded(), timestamp));
  }

  synchronized List<TimestampBounds> getBounds() {
    return intervals.stream().map(TimestampBounds.Builder::build).toList();
  }

  private TimestampBounds.Builder getInterval(long timeNanos) {
    int index = (int) ((clock.toUnixMillis(timeNanos) - startMillis) / INTERVAL_MILLIS);
    while (intervals.size() <= index) {
      intervals.add(
          TimestampBounds.newBuilder()
              .setStartMillis(startMillis + intervals.size() * INTERVAL_MILLIS));
    }
    return intervals.get(index);
  }
}
