package io.cedarleaf.tx.workload;

import io.cedarleaf.tx.workload.proto.CommitGap;
import io.cedarleaf.tx.workload.proto.CpuSample;
import io.cedarleaf.tx.workload.proto.RateStep;
import io.cedarleaf.tx.workload.proto.TimelineHeader;
import io.cedarleaf.tx.workload.proto.TimelineSecond;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Writes what one generator saw in each second of Unix time, while the load runs. Thread-safe.
 * Arguments named nowNanos are times of the monotonic clock.
 */
final class TimelineRecorder {
  static final int FORMAT_VERSION = 1;
  static final int ALL_SHARDS = -1;
  static final int GENERATOR_NODE_ID = -1;
  static final long MIN_GAP_MILLIS = 100;

  /** The events of one second. Encoding is left to the thread that writes. */
  private static final class Second {
    final TimelineSecond.Builder message;
    final Latencies commits = Latencies.createCoarse();
    final Latencies saves = Latencies.createCoarse();
    final Latencies reads = Latencies.createCoarse();
    final Latencies sendLags = Latencies.createCoarse();
    final Latencies clientLags = Latencies.createCoarse();

    Second(long second) {
      message = TimelineSecond.newBuilder().setSecond(second);
    }

    TimelineSecond encodeSecond() {
      return message
          .setCommitLatency(commits.encodeHistogram())
          .setSaveLatency(saves.encodeHistogram())
          .setReadLatency(reads.encodeHistogram())
          .setSendLag(sendLags.encodeHistogram())
          .setClientLag(clientLags.encodeHistogram())
          .build();
    }
  }

  private final OutputStream output;
  private final Object outputLock = new Object();
  private final WallClock clock;
  private final long minShardGapMillis;

  /** Indexed by shard - ALL_SHARDS. */
  private final long[] lastCommitMillis;

  private final List<Second> completedSeconds = new ArrayList<>();
  private Second current;
  private boolean finished;

  /** The warm-up begins at startNanos. */
  TimelineRecorder(
      OutputStream output,
      WorkloadOptions options,
      int shardCount,
      WallClock clock,
      long startNanos) {
    this.output = output;
    this.clock = clock;
    // This bounds the file: at most 1,000 gaps of shards can end in a second.
    minShardGapMillis = Math.max(MIN_GAP_MILLIS, shardCount);
    long startMillis = clock.toUnixMillis(startNanos);
    lastCommitMillis = new long[shardCount - ALL_SHARDS];
    Arrays.fill(lastCommitMillis, startMillis);
    current = new Second(startMillis / 1_000);
    try {
      createHeader(options, startMillis).writeDelimitedTo(output);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  synchronized void recordCommit(long nowNanos, long commitNanos, long saveNanos, int homeShard) {
    recordSave(nowNanos, commitNanos, saveNanos);
    long nowMillis = clock.toUnixMillis(nowNanos);
    endGap(ALL_SHARDS, nowMillis);
    endGap(homeShard, nowMillis);
  }

  synchronized void recordSave(long nowNanos, long commitNanos, long saveNanos) {
    Second second = advanceSecond(nowNanos);
    second.commits.recordLatency(commitNanos);
    second.saves.recordLatency(saveNanos);
  }

  synchronized void recordRead(long nowNanos, long latencyNanos) {
    advanceSecond(nowNanos).reads.recordLatency(latencyNanos);
  }

  synchronized void recordSendLag(long nowNanos, long lagNanos) {
    advanceSecond(nowNanos).sendLags.recordLatency(lagNanos);
  }

  synchronized void recordClientLag(long nowNanos, long lagNanos) {
    advanceSecond(nowNanos).clientLags.recordLatency(lagNanos);
  }

  synchronized void recordCpuSample(long nowNanos, int nodeId, long cpuNanos) {
    if (!finished) {
      advanceSecond(nowNanos)
          .message
          .addCpuSamples(
              CpuSample.newBuilder()
                  .setNodeId(nodeId)
                  .setTimeMillis(clock.toUnixMillis(nowNanos))
                  .setCpuMillis(cpuNanos / 1_000_000));
    }
  }

  /** Writes the seconds that have ended. */
  void writeSeconds(long nowNanos) throws IOException {
    synchronized (outputLock) {
      for (Second second : takeCompletedSeconds(nowNanos)) {
        second.encodeSecond().writeDelimitedTo(output);
      }
      output.flush();
    }
  }

  /** Ends the open gaps at endNanos and writes the last second. Later events are not written. */
  void finishTimeline(long endNanos) throws IOException {
    synchronized (this) {
      for (int shard = ALL_SHARDS; shard < lastCommitMillis.length + ALL_SHARDS; shard++) {
        endGap(shard, clock.toUnixMillis(endNanos));
      }
      completedSeconds.add(advanceSecond(endNanos));
      current = new Second(0);
      finished = true;
    }
    writeSeconds(endNanos);
  }

  private synchronized List<Second> takeCompletedSeconds(long nowNanos) {
    var _ = advanceSecond(nowNanos);
    List<Second> seconds = List.copyOf(completedSeconds);
    completedSeconds.clear();
    return seconds;
  }

  private Second advanceSecond(long nowNanos) {
    while (!finished && current.message.getSecond() < clock.toUnixMillis(nowNanos) / 1_000) {
      completedSeconds.add(current);
      current = new Second(current.message.getSecond() + 1);
    }
    return current;
  }

  private void endGap(int shard, long nowMillis) {
    long startMillis = lastCommitMillis[shard - ALL_SHARDS];
    long minMillis = shard == ALL_SHARDS ? MIN_GAP_MILLIS : minShardGapMillis;
    if (nowMillis - startMillis >= minMillis && !finished) {
      current.message.addGaps(
          CommitGap.newBuilder()
              .setShard(shard)
              .setStartMillis(startMillis)
              .setDurationMillis(nowMillis - startMillis));
    }
    lastCommitMillis[shard - ALL_SHARDS] = Math.max(startMillis, nowMillis);
  }

  private TimelineHeader createHeader(WorkloadOptions options, long startMillis) {
    TimelineHeader.Builder header =
        TimelineHeader.newBuilder()
            .setFormatVersion(FORMAT_VERSION)
            .setRunId(options.runId)
            .setGeneratorIndex(options.generatorIndex)
            .setGeneratorCount(options.generatorCount)
            .setMinShardGapMillis(minShardGapMillis);
    long stepStartMillis = startMillis + options.warmUp.toMillis();
    for (int rate : options.rates) {
      long stepEndMillis = stepStartMillis + options.duration.toMillis();
      header.addSteps(
          RateStep.newBuilder()
              .setRate(rate)
              .setStartMillis(stepStartMillis)
              .setEndMillis(stepEndMillis));
      stepStartMillis = stepEndMillis;
    }
    return header.build();
  }
}
