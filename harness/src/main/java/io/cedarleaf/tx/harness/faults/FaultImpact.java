package io.cedarleaf.tx.harness.faults;

import com.google.common.collect.Streams;
import io.cedarleaf.tx.api.ShardMap;
import io.cedarleaf.tx.api.proto.AbortReason;
import io.cedarleaf.tx.api.proto.CommitRequest;
import io.cedarleaf.tx.api.proto.Outcome;
import io.cedarleaf.tx.api.proto.RefusalCode;
import io.cedarleaf.tx.api.proto.Response;
import io.cedarleaf.tx.api.proto.Step;
import io.cedarleaf.tx.api.proto.TransactionStatus;
import io.cedarleaf.tx.workload.history.Call;
import io.cedarleaf.tx.workload.history.History;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Derives from a history what clients saw between the start of each fault and that of the next. */
final class FaultImpact {
  /** One injected fault. recoveryTime runs from its end until the cluster was healthy. */
  record Injection(
      Fault fault, int nodeId, Instant startTime, Duration duration, Duration recoveryTime) {}

  /**
   * The impact of one fault.
   *
   * @param shardGapsMs per shard, the longest time between two acknowledged commits that involve it
   * @param errors the requests that failed for lack of availability, by cause
   */
  record Summary(
      String fault,
      int nodeId,
      long durationMs,
      long recoveryMs,
      long longestGapMs,
      List<Long> shardGapsMs,
      Map<String, Long> errors) {}

  /** The time from the start of one fault to that of the next. */
  static final class Window {
    final long[] longestGapNanos;
    final Map<String, Long> errors = new TreeMap<>();

    Window(int shardCount) {
      longestGapNanos = new long[shardCount];
    }

    List<Long> listGapsMillis() {
      return Arrays.stream(longestGapNanos).mapToObj(nanos -> nanos / 1_000_000).toList();
    }
  }

  private final NavigableMap<Long, Window> windowsByStartNanos = new TreeMap<>();
  private final long[] lastCommitNanos;
  private final long loadEndNanos;

  private FaultImpact(int shardCount, Instant loadEndTime) {
    lastCommitNanos = new long[shardCount];
    loadEndNanos = toEpochNanos(loadEndTime);
  }

  /** After loadEndTime commits are sparse, so a gap that starts later does not count. */
  static List<Summary> summarizeFaults(
      List<Injection> injections, History history, int shardCount, Instant loadEndTime) {
    List<Instant> startTimes = injections.stream().map(Injection::startTime).toList();
    List<Window> windows = measureWindows(startTimes, history, shardCount, loadEndTime);
    return Streams.zip(injections.stream(), windows.stream(), FaultImpact::createSummary).toList();
  }

  /** Returns one window for each of startTimes, which are distinct and ascending. */
  static List<Window> measureWindows(
      List<Instant> startTimes, History history, int shardCount, Instant loadEndTime) {
    var impact = new FaultImpact(shardCount, loadEndTime);
    for (Instant startTime : startTimes) {
      impact.windowsByStartNanos.put(toEpochNanos(startTime), new Window(shardCount));
    }
    history.forEachCall(impact::addCall);
    return List.copyOf(impact.windowsByStartNanos.values());
  }

  private void addCall(Call call) {
    var entry = windowsByStartNanos.floorEntry(call.endNanos());
    // Calls before the first fault only set lastCommitNanos.
    Window window = entry == null ? new Window(lastCommitNanos.length) : entry.getValue();
    Response response = call.response();
    Outcome outcome = response.getOutcome();
    RefusalCode code = response.getRefusal().getCode();
    if (code == RefusalCode.UNAVAILABLE || code == RefusalCode.OVERLOADED) {
      window.errors.merge(code.name(), 1L, Long::sum);
    } else if (response.hasOutcome() && outcome.getStatus() == TransactionStatus.UNKNOWN) {
      window.errors.merge("UNKNOWN", 1L, Long::sum);
    } else if (outcome.getReason() == AbortReason.ABORT_REASON_UNAVAILABLE) {
      window.errors.merge("ABORTED_UNAVAILABLE", 1L, Long::sum);
    } else if (outcome.getStatus() == TransactionStatus.COMMITTED && call.request().hasCommit()) {
      CommitRequest commit = call.request().getCommit();
      ShardMap shardMap = ShardMap.createInitial(lastCommitNanos.length);
      addCommit(window, shardMap.getHomeShard(commit.getId()), call.endNanos());
      for (Step step : commit.getStepsList()) {
        if (step.hasKey()) {
          int shard = shardMap.getShard(step.getKey().getPartition());
          addCommit(window, shard, call.endNanos());
        }
      }
    }
  }

  private void addCommit(Window window, int shard, long timeNanos) {
    if (lastCommitNanos[shard] != 0) {
      long gapNanos = Math.min(timeNanos, loadEndNanos) - lastCommitNanos[shard];
      window.longestGapNanos[shard] = Math.max(window.longestGapNanos[shard], gapNanos);
    }
    lastCommitNanos[shard] = timeNanos;
  }

  private static Summary createSummary(Injection injection, Window window) {
    List<Long> gapsMillis = window.listGapsMillis();
    return new Summary(
        injection.fault().toString(),
        injection.nodeId(),
        injection.duration().toMillis(),
        injection.recoveryTime().toMillis(),
        gapsMillis.stream().reduce(0L, Math::max),
        gapsMillis,
        window.errors);
  }

  static long toEpochNanos(Instant time) {
    return ChronoUnit.NANOS.between(Instant.EPOCH, time);
  }
}
