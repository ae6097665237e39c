package io.cedarleaf.tx.harness.faults;

import com.google.common.math.Quantiles;
import io.cedarleaf.tx.api.proto.TransactionStatus;
import io.cedarleaf.tx.workload.WorkloadReport;
import io.cedarleaf.tx.workload.history.History;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * What clients saw in one event of a drill. docs/fault-testing.md defines the figures.
 *
 * @param errors the requests that failed from the event's start on, by code
 */
record DrillResult(
    String event,
    String target,
    int nodeId,
    double eventSeconds,
    long failedSaves,
    long failedReads,
    long longestPauseMs,
    Latency latency,
    long rateRecoverySeconds,
    double readySeconds,
    Map<String, Long> errors,
    WorkloadReport load,
    boolean verified,
    boolean passed) {
  static final Duration BASELINE = Duration.ofSeconds(5);
  static final Duration MAX_RECOVERY = Duration.ofSeconds(5);
  static final Duration MAX_POWER_CUT_RECOVERY = Duration.ofSeconds(20);
  static final String HEADER =
      "Event         Target  Node  Took s  Failed saves  Longest pause ms  p99 before ms  Worst p99 ms  Recovery s  Rate back s  Ready s";

  private static final long MAX_PAUSE_MILLIS = 1_000;
  private static final Duration MAX_RESTART_TIME = Duration.ofSeconds(10);
  private static final double RECOVERED_RATE_SHARE = 0.9;
  private static final int RATE_WINDOW_SECONDS = 3;
  private static final int COMMIT_ROUND_TRIP_COUNT = 4;

  /**
   * The p99 of the commits that were acknowledged in each second.
   *
   * @param recoverySeconds the longest time from a step of the event to the end of a second whose
   *     p99 exceeds the limit, before the next step
   */
  record Latency(double beforeMs, double worstMs, long recoverySeconds) {
    /** stepTimes are the start of the event and, if it has one, the end of its fault. */
    static Latency measure(
        History history, List<Instant> stepTimes, Instant endTime, Duration delay) {
      NavigableMap<Long, List<Long>> latenciesBySecond =
          groupLatenciesBySecond(history, stepTimes.getFirst(), endTime);
      double beforeMs =
          computeP99Millis(
              latenciesBySecond.subMap(-BASELINE.toSeconds(), 0L).values().stream()
                  .flatMap(List::stream)
                  .toList());
      double limitMs = 2 * beforeMs + COMMIT_ROUND_TRIP_COUNT * delay.toMillis();
      List<Long> stepSeconds =
          stepTimes.stream()
              .map(time -> Duration.between(stepTimes.getFirst(), time).toSeconds())
              .toList();
      double worstMs = 0;
      long recoverySeconds = 0;
      for (var entry : latenciesBySecond.tailMap(0L).entrySet()) {
        double p99Ms = computeP99Millis(entry.getValue());
        worstMs = Math.max(worstMs, p99Ms);
        if (p99Ms >= limitMs) {
          long stepSecond =
              Collections.max(stepSeconds.stream().filter(each -> each <= entry.getKey()).toList());
          recoverySeconds = Math.max(recoverySeconds, entry.getKey() + 1 - stepSecond);
        }
      }
      return new Latency(beforeMs, worstMs, recoverySeconds);
    }

    private static double computeP99Millis(List<Long> latenciesNanos) {
      return latenciesNanos.isEmpty()
          ? 0
          : Quantiles.percentiles().index(99).compute(latenciesNanos) / 1e6;
    }
  }

  /** Returns the latencies of the commits that were acknowledged in each second since startTime. */
  private static NavigableMap<Long, List<Long>> groupLatenciesBySecond(
      History history, Instant startTime, Instant endTime) {
    long startNanos = FaultImpact.toEpochNanos(startTime);
    long endNanos = FaultImpact.toEpochNanos(endTime);
    NavigableMap<Long, List<Long>> latenciesBySecond = new TreeMap<>();
    history.forEachCall(
        call -> {
          if (call.request().hasCommit()
              && call.response().getOutcome().getStatus() == TransactionStatus.COMMITTED
              && call.endNanos() < endNanos) {
            latenciesBySecond
                .computeIfAbsent(
                    Math.floorDiv(call.endNanos() - startNanos, 1_000_000_000),
                    _ -> new ArrayList<>())
                .add(call.endNanos() - call.startNanos());
          }
        });
    return latenciesBySecond;
  }

  /**
   * Returns the second after startTime from which each RATE_WINDOW_SECONDS have
   * RECOVERED_RATE_SHARE of saveRate.
   */
  static long measureRateRecoverySeconds(
      History history, Instant startTime, Instant endTime, int saveRate) {
    var latenciesBySecond = groupLatenciesBySecond(history, startTime, endTime);
    long second = Duration.between(startTime, endTime).toSeconds() - RATE_WINDOW_SECONDS;
    while (second >= 0
        && latenciesBySecond.subMap(second, second + RATE_WINDOW_SECONDS).values().stream()
                .mapToInt(List::size)
                .sum()
            >= RECOVERED_RATE_SHARE * RATE_WINDOW_SECONDS * saveRate) {
      second--;
    }
    return second + 1;
  }

  static DrillResult create(
      DrillEvent event,
      DrillEvent.Target target,
      Drill.Steps steps,
      Instant recoveryTime,
      Instant endTime,
      int saveRate,
      WorkloadReport load,
      History history,
      boolean isHistoryValid) {
    Instant startTime = steps.times().getFirst();
    FaultImpact.Window window =
        FaultImpact.measureWindows(List.of(startTime), history, load.shardGapsMs().size(), endTime)
            .getFirst();
    long pauseMillis = Collections.max(window.listGapsMillis());
    Duration delay = event == DrillEvent.DELAY ? Drill.EXTRA_ROUND_TRIP : Duration.ZERO;
    Latency latency = Latency.measure(history, steps.times(), endTime, delay);
    boolean verified = load.verified() && load.committed() > 0 && isHistoryValid;
    long rateRecoverySeconds =
        measureRateRecoverySeconds(history, steps.times().getLast(), endTime, saveRate);
    boolean meetsLimits =
        event == DrillEvent.POWER_CUT
            ? rateRecoverySeconds <= MAX_POWER_CUT_RECOVERY.toSeconds()
            : load.failedSaves() == 0
                && pauseMillis <= MAX_PAUSE_MILLIS
                && latency.recoverySeconds() <= MAX_RECOVERY.toSeconds()
                && (event != DrillEvent.RESTART
                    || steps.readyTime().compareTo(MAX_RESTART_TIME) <= 0);
    return new DrillResult(
        event.toString(),
        target.toString(),
        steps.nodeId(),
        Duration.between(startTime, recoveryTime).toMillis() / 1e3,
        load.failedSaves(),
        load.failedReads(),
        pauseMillis,
        latency,
        rateRecoverySeconds,
        steps.readyTime().toMillis() / 1e3,
        window.errors,
        load,
        verified,
        verified && meetsLimits);
  }

  String formatRow() {
    String row =
        String.format(
            Locale.ROOT,
            "%-13s %-7s %4d %7.1f %,13d %,17d %,14.0f %,13.0f %11d %12d %8.1f  %s",
            event,
            target,
            nodeId,
            eventSeconds,
            failedSaves,
            longestPauseMs,
            latency.beforeMs(),
            latency.worstMs(),
            latency.recoverySeconds(),
            rateRecoverySeconds,
            readySeconds,
            !verified ? "WRONG" : passed ? "ok" : "MISS");
    return load.firstFailure() == null
        ? row
        : "%s\n  Failed requests: %s; the first was %s".formatted(row, errors, load.firstFailure());
  }
}
