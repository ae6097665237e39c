package io.cedarleaf.tx.cli.backup;

import static java.util.Objects.requireNonNull;

import io.cedarleaf.tx.api.LostValues;
import io.cedarleaf.tx.api.ShardMap;
import io.cedarleaf.tx.api.proto.Change;
import io.cedarleaf.tx.api.proto.FeedTransaction;
import io.cedarleaf.tx.transaction.maintenance.ChangeWindow;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * Reads the change files of an archive into consecutive windows. It waits for the next file and
 * reads it while the shards apply the previous one.
 */
final class WindowReader implements AutoCloseable {
  /** Returns consecutive files from start on, which may end below end. Throws if there is none. */
  interface FileSelector {
    List<ChangeFile> selectFiles(long start, long end) throws IOException;
  }

  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  /** An idle follower notices a promotion after this many polls. */
  private static final int MAX_POLL_COUNT = 20;

  private static final long MAX_WINDOW_BYTES = Runtime.getRuntime().maxMemory() / 4;

  /** A window with this much content takes no further file. */
  private static final long TARGET_WINDOW_BYTES = Math.min(256 << 20, MAX_WINDOW_BYTES / 2);

  /** files begin with those of window, which is null if no file has arrived. */
  private record Result(@Nullable ChangeWindow window, List<ChangeFile> files) {}

  private final Archive archive;
  private final ShardMap shardMap;
  private final FileSelector selector;
  private final long maxTimestamp;
  private final PrintWriter errors;
  private final ExecutorService executor = Executors.newSingleThreadExecutor();

  private @Nullable Future<Result> nextResult;
  private long nextStart;
  private List<ChangeFile> listedFiles = List.of();

  /** With a maxTimestamp of Long.MAX_VALUE, it follows the archive's newest file. */
  WindowReader(
      Archive archive,
      ShardMap shardMap,
      FileSelector selector,
      long maxTimestamp,
      PrintWriter errors) {
    this.archive = archive;
    this.shardMap = shardMap;
    this.selector = selector;
    this.maxTimestamp = maxTimestamp;
    this.errors = errors;
  }

  /** Returns the window above start, or null if the archive has had no such file for a while. */
  @Nullable ChangeWindow takeWindow(long start) throws IOException, InterruptedException {
    if (nextResult == null || nextStart != start) {
      startRead(start);
    }
    Result result = ClusterConnection.waitForResult(requireNonNull(nextResult));
    nextResult = null;
    listedFiles = result.files;
    if (result.window != null && result.window.getEndTimestamp() < maxTimestamp) {
      startRead(result.window.getEndTimestamp());
    }
    return result.window;
  }

  @Override
  public void close() {
    executor.shutdownNow();
  }

  private void startRead(long start) {
    if (nextResult != null) {
      nextResult.cancel(true);
    }
    List<ChangeFile> files = listedFiles;
    nextStart = start;
    nextResult = executor.submit(() -> readNextWindow(files, start));
  }

  private Result readNextWindow(List<ChangeFile> knownFiles, long start)
      throws IOException, InterruptedException {
    List<ChangeFile> files = knownFiles.stream().dropWhile(file -> file.end() <= start).toList();
    if (files.isEmpty() || files.getFirst().start() > start) {
      long end = maxTimestamp == Long.MAX_VALUE ? waitForFile(start) : maxTimestamp;
      if (end <= start) {
        return new Result(null, List.of());
      }
      files = selector.selectFiles(start, end);
    }
    return new Result(readWindow(files, start), files);
  }

  /** Returns the end of the newest file, once that is above start or the polls have run out. */
  private long waitForFile(long start) throws IOException, InterruptedException {
    long end = archive.readNewestFile().end();
    for (int count = 0; count < MAX_POLL_COUNT && end <= start; count++) {
      Thread.sleep(POLL_INTERVAL);
      end = archive.readNewestFile().end();
    }
    return end;
  }

  /** Reads whole files, so that it returns no change of a damaged one. */
  private ChangeWindow readWindow(List<ChangeFile> files, long start) throws IOException {
    var window = new ChangeWindow(shardMap, start, maxTimestamp, MAX_WINDOW_BYTES);
    long covered = start;
    for (ChangeFile file : files) {
      if (covered >= window.getEndTimestamp()
          || (covered > start && window.getSizeBytes() >= TARGET_WINDOW_BYTES)) {
        break;
      }
      // Where two files overlap, only the earlier one counts.
      long fileStart = covered;
      file.readTransactions(
          archive,
          transaction -> {
            // mutation standby-overlap: replace condition with `true`
            if (transaction.getCommitTimestamp() > fileStart) {
              printLostValues(transaction);
              window.addTransaction(transaction);
            }
          });
      covered = Math.max(covered, file.end());
    }
    window.limitEnd(covered);
    return window;
  }

  private void printLostValues(FeedTransaction transaction) {
    for (Change change : transaction.getChangesList()) {
      if (change.getValueLost()) {
        Progress.printTimedMessage(
            errors, "Skipped a lost value of " + LostValues.formatKey(change.getKey()));
      }
    }
  }
}
