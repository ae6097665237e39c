package io.cedarleaf.tx.server.monitoring;

import static java.util.concurrent.TimeUnit.SECONDS;
import static java.util.stream.Collectors.joining;

import io.cedarleaf.tx.api.Traces;
import io.cedarleaf.tx.api.TransactionIds;
import io.cedarleaf.tx.api.proto.Outcome;
import io.cedarleaf.tx.api.proto.TraceStage;
import io.cedarleaf.tx.api.proto.TransactionId;
import io.cedarleaf.tx.api.proto.TransactionStatus;
import io.cedarleaf.tx.transaction.runtime.SlowCommitLog;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadPoolExecutor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Writes one line for each slow commit, which holds no key and no value. Thread-safe. */
public final class SlowCommitLogger implements SlowCommitLog {
  private static final Logger logger = LoggerFactory.getLogger(SlowCommitLogger.class);

  /** A queued trace has at most 19 stages, or about 1 KiB. */
  private static final int MAX_QUEUED_COUNT = 256;

  /** The log may be on the very disk that is slow, so no event loop writes to it. */
  private final Executor writer =
      new ThreadPoolExecutor(
          0,
          1,
          10,
          SECONDS,
          new ArrayBlockingQueue<>(MAX_QUEUED_COUNT),
          Thread.ofPlatform().daemon().name("slow-commits").factory(),
          new ThreadPoolExecutor.DiscardPolicy());

  private volatile long thresholdNanos = Long.MAX_VALUE;

  /** Nothing is logged before this call. */
  public void setThreshold(Duration threshold) {
    thresholdNanos = threshold.toNanos();
  }

  @Override
  public long getThresholdNanos() {
    return thresholdNanos;
  }

  @Override
  public void addCommit(TransactionId id, Outcome outcome, long durationNanos) {
    TransactionStatus status = outcome.getStatus();
    List<TraceStage> stages = outcome.getTraceList();
    writer.execute(
        () ->
            logger.info(
                "Slow commit id={} status={} ms={}; slowest: {}; stages: {}",
                TransactionIds.formatId(id),
                status,
                durationNanos / 1_000_000,
                Traces.formatStage(
                    Collections.max(stages, Comparator.comparingLong(TraceStage::getMicros))),
                stages.stream().map(Traces::formatStage).collect(joining(", "))));
  }
}
