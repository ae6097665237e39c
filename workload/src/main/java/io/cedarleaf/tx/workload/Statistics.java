package io.cedarleaf.tx.workload;

import com.google.protobuf.ByteString;
import io.cedarleaf.tx.workload.proto.Measurements;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.LongSupplier;

/**
 * The figures of one generator. Thread-safe.
 *
 * <p>Latencies and events count if their save or read was due to start in the measured window,
 * however late they end. Throughput, gaps and the per-second series count what ended in the window,
 * so an overloaded cluster is not credited with the offered rate.
 */
final class Statistics {
  enum Event {
    ATTEMPT,
    NOTE_CONFLICT,
    COUNTER_CONFLICT,
    LOG_CONFLICT,
    /** Aborted for another reason than a conflict. */
    ABORT,
    /** Refused as overloaded or unavailable. */
    REFUSAL,
    UNKNOWN,
    /** Any other refusal. */
    ERROR,
    /** Not sent, because too many requests were in flight or no user was idle. */
    DROP
  }

  private static final long SECOND_NANOS = 1_000_000_000;

  private final LongSupplier clock;
  private final long startNanos;
  private final TimelineRecorder timeline;
  private volatile long durationNanos;
  private final Map<Event, Long> eventCounts = new EnumMap<>(Event.class);
  private final Latencies commitLatencies = new Latencies();
  private final Latencies saveLatencies = new Latencies();
  private final Latencies readLatencies = new Latencies();
  private final List<ByteString> completedSeconds = new ArrayList<>();
  private final Gap overallGap = new Gap();
  private final Gap[] shardGaps;
  private Latencies currentSecond = new Latencies();
  private Latencies progressLatencies = new Latencies();
  private String firstFailure = "";

  /** The measured window begins at startNanos of clock. */
  Statistics(
      LongSupplier clock,
      long startNanos,
      Duration duration,
      int shardCount,
      TimelineRecorder timeline) {
    this.timeline = timeline;
    this.clock = clock;
    this.startNanos = startNanos;
    durationNanos = duration.toNanos();
    shardGaps = new Gap[shardCount];
    Arrays.setAll(shardGaps, _ -> new Gap());
  }

  TimelineRecorder getTimeline() {
    return timeline;
  }

  /** Shortens the measured window to end with the current second. */
  synchronized void endWindowEarly() {
    long secondCount = Math.max(0, clock.getAsLong() - startNanos) / SECOND_NANOS + 1;
    durationNanos = Math.min(durationNanos, secondCount * SECOND_NANOS);
  }

  long getStartNanos() {
    return startNanos;
  }

  long getEndNanos() {
    return startNanos + durationNanos;
  }

  boolean isMeasured(long timeNanos) {
    return timeNanos - startNanos >= 0 && timeNanos - startNanos < durationNanos;
  }

  synchronized void recordEvent(long dueNanos, Event event) {
    if (isMeasured(dueNanos)) {
      eventCounts.merge(event, 1L, Long::sum);
    }
  }

  synchronized void recordFailureMessage(String message) {
    if (firstFailure.isEmpty()) {
      firstFailure = message;
    }
  }

  /** Records a commit that was acknowledged now. stageNanos is 0 unless the note was staged. */
  synchronized void recordCommit(long dueNanos, long stageNanos, long commitNanos, int homeShard) {
    long nowNanos = clock.getAsLong();
    recordSave(dueNanos, nowNanos, commitNanos, stageNanos + commitNanos);
    timeline.recordCommit(nowNanos, commitNanos, stageNanos + commitNanos, homeShard);
    if (isMeasured(nowNanos)) {
      overallGap.endGap(nowNanos - startNanos);
      shardGaps[homeShard].endGap(nowNanos - startNanos);
    }
  }

  synchronized void recordFailedSave(long dueNanos) {
    long nowNanos = clock.getAsLong();
    recordSave(dueNanos, nowNanos, Latencies.INFINITE_NANOS, Latencies.INFINITE_NANOS);
    timeline.recordSave(nowNanos, Latencies.INFINITE_NANOS, Latencies.INFINITE_NANOS);
  }

  synchronized void recordRead(long dueNanos, long latencyNanos) {
    timeline.recordRead(clock.getAsLong(), latencyNanos);
    if (isMeasured(dueNanos)) {
      readLatencies.recordLatency(latencyNanos);
    }
  }

  /** Describes the saves that ended since the previous call, which was intervalNanos ago. */
  String describeProgress(long intervalNanos) {
    Latencies latencies = replaceProgressLatencies(new Latencies());
    return String.format(
        Locale.ROOT,
        "%,7.0f commits/s, p50 %6.1f ms, p99 %6.1f ms, %,d failed",
        latencies.getSuccessCount() * 1e9 / intervalNanos,
        latencies.getPercentileMillis(50),
        latencies.getPercentileMillis(99),
        latencies.getFailureCount());
  }

  /** Closes the measured window and returns its figures. */
  synchronized Measurements finishMeasurements() {
    completeSeconds(Math.ceilDiv(durationNanos, SECOND_NANOS));
    Measurements.Builder result =
        Measurements.newBuilder()
            .setDurationNanos(durationNanos)
            .setCommitLatency(commitLatencies.encodeHistogram())
            .setSaveLatency(saveLatencies.encodeHistogram())
            .setReadLatency(readLatencies.encodeHistogram())
            .addAllSecondLatencies(completedSeconds)
            .setLongestGapNanos(overallGap.endGap(durationNanos))
            .setFirstFailure(firstFailure);
    eventCounts.forEach((event, count) -> result.putEventCounts(event.name(), count));
    for (Gap gap : shardGaps) {
      result.addLongestShardGapNanos(gap.endGap(durationNanos));
    }
    return result.build();
  }

  private synchronized Latencies replaceProgressLatencies(Latencies replacement) {
    Latencies previous = progressLatencies;
    progressLatencies = replacement;
    return previous;
  }

  private void recordSave(long dueNanos, long nowNanos, long commitNanos, long saveNanos) {
    progressLatencies.recordLatency(commitNanos);
    if (isMeasured(dueNanos)) {
      commitLatencies.recordLatency(commitNanos);
      saveLatencies.recordLatency(saveNanos);
    }
    if (isMeasured(nowNanos)) {
      completeSeconds((nowNanos - startNanos) / SECOND_NANOS);
      currentSecond.recordLatency(commitNanos);
    }
  }

  private void completeSeconds(long secondCount) {
    while (completedSeconds.size() < secondCount) {
      completedSeconds.add(currentSecond.encodeHistogram());
      currentSecond = new Latencies();
    }
  }

  /** The longest interval without a commit. Times are offsets into the measured window. */
  private static final class Gap {
    private long lastCommitNanos;
    private long longestNanos;

    /** Ends the current interval and returns the longest so far. */
    long endGap(long offsetNanos) {
      longestNanos = Math.max(longestNanos, offsetNanos - lastCommitNanos);
      lastCommitNanos = offsetNanos;
      return longestNanos;
    }
  }
}
