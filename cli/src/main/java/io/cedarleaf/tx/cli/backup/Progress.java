package io.cedarleaf.tx.cli.backup;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.cedarleaf.tx.api.proto.BackupPage;
import java.io.PrintWriter;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Locale;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;

/** Counts the work of a command, and prints it periodically. Thread-safe. */
final class Progress implements AutoCloseable {
  private static final long INTERVAL_SECONDS = 2;
  private static final double BYTES_PER_MIB = 1 << 20;

  private final LongAdder recordCount = new LongAdder();
  private final LongAdder outcomeCount = new LongAdder();
  private final LongAdder sizeBytes = new LongAdder();
  private final AtomicInteger finishedShardCount = new AtomicInteger();
  private final long startNanos = System.nanoTime();
  private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();

  /** shardCount is 0 if the work is not done shard by shard. */
  Progress(PrintWriter output, String activity, int shardCount) {
    var _ =
        timer.scheduleAtFixedRate(
            () -> {
              String shards =
                  shardCount == 0
                      ? ""
                      : "%d of %d shards, ".formatted(finishedShardCount.get(), shardCount);
              output.println(activity + ": " + shards + formatTotals());
              output.flush();
            },
            INTERVAL_SECONDS,
            INTERVAL_SECONDS,
            SECONDS);
  }

  /** Counts a log that spans pages once. */
  static long countRecords(BackupPage page) {
    return page.getRecordsList().stream().filter(part -> part.getCursor().isEmpty()).count();
  }

  /** For the commands that run until they are stopped. */
  static void printTimedMessage(PrintWriter errors, String message) {
    errors.println(Instant.now().truncatedTo(ChronoUnit.SECONDS) + " " + message);
    errors.flush();
  }

  void addPage(BackupPage page) {
    addRecords(countRecords(page), page.getSerializedSize());
    outcomeCount.add(page.getOutcomesCount());
  }

  void addRecords(long count, long bytes) {
    recordCount.add(count);
    sizeBytes.add(bytes);
  }

  void finishShard() {
    finishedShardCount.incrementAndGet();
  }

  long getRecordCount() {
    return recordCount.sum();
  }

  double getElapsedSeconds() {
    return (System.nanoTime() - startNanos) / 1e9;
  }

  String formatTotals() {
    double seconds = getElapsedSeconds();
    return String.format(
        Locale.ROOT,
        "%,d records%s, %,.1f MiB in %.1f s (%,.0f records/s)",
        getRecordCount(),
        outcomeCount.sum() == 0
            ? ""
            : String.format(Locale.ROOT, ", %,d outcomes", outcomeCount.sum()),
        sizeBytes.sum() / BYTES_PER_MIB,
        seconds,
        getRecordCount() / seconds);
  }

  @Override
  public void close() {
    timer.close();
  }
}
