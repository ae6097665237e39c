package io.cedarleaf.tx.cli.backup;

import com.google.common.base.Stopwatch;
import com.google.common.base.Ticker;
import com.google.common.collect.Comparators;
import io.cedarleaf.tx.cli.common.CommandException;
import io.cedarleaf.tx.transaction.runtime.Timestamps;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.function.Supplier;

/** Writes a full backup into an archive whenever its newest one is too old, or precedes a gap. */
final class FullBackupScheduler {
  /** A full backup whose process is silent for this long has lost its pins too. */
  static final long LEASE_INTERVAL = Timestamps.toInterval(Duration.ofMinutes(3));

  private static final Duration MAX_RETRY_DELAY = Duration.ofMinutes(30);

  /** Replaces MAX_RETRY_DELAY while the archive's newest time is not restorable. */
  private static final Duration MAX_URGENT_RETRY_DELAY = Duration.ofSeconds(30);

  private final ArchiveView view;
  private final ContinuousBackup.Schedule schedule;
  private final Supplier<FullBackupWriter> writerFactory;
  private final PrintWriter errors;

  /** That of the full backup in progress, or 0. */
  private volatile long runningSnapshot;

  private long renewalTimestamp;

  /** Runs from the last failure. */
  private final Stopwatch failureStopwatch;

  /** Grows with each consecutive failure. Zero after a success. */
  private Duration retryDelay = Duration.ZERO;

  FullBackupScheduler(
      ArchiveView view,
      ContinuousBackup.Schedule schedule,
      Supplier<FullBackupWriter> writerFactory,
      Ticker ticker,
      PrintWriter errors) {
    failureStopwatch = Stopwatch.createStarted(ticker);
    this.view = view;
    this.schedule = schedule;
    this.writerFactory = writerFactory;
    this.errors = errors;
  }

  void runUntilInterrupted() throws InterruptedException {
    while (true) {
      Thread.sleep(ContinuousBackup.POLL_INTERVAL);
      writeBackupIfDue();
    }
  }

  void writeBackupIfDue() throws InterruptedException {
    ArchiveView.Position position = view.getPosition();
    if (position == null
        || failureStopwatch.elapsed().compareTo(limitRetryDelay(position)) < 0
        || !isBackupDue(position)
        || !isBackupDueByListing(position)) {
      return;
    }
    try {
      writeBackup(position.archive());
      retryDelay = Duration.ZERO;
    } catch (IOException | CommandException exception) {
      failureStopwatch.reset().start();
      retryDelay =
          retryDelay.isZero()
              ? schedule.fileInterval()
              : Comparators.min(retryDelay.multipliedBy(4), MAX_RETRY_DELAY);
      Progress.printTimedMessage(
          errors,
          "The full backup failed, and is repeated in %d s: %s"
              .formatted(limitRetryDelay(position).toSeconds(), exception.getMessage()));
    }
  }

  /** Keeps other processes from deleting the full backup in progress. */
  void renewLease(Archive archive, long nowTimestamp) throws IOException {
    long snapshot = runningSnapshot;
    if (snapshot != 0
        && nowTimestamp - snapshot > LEASE_INTERVAL / 4
        && nowTimestamp - renewalTimestamp >= Timestamps.toInterval(schedule.fileInterval())) {
      archive.renewLease(snapshot, nowTimestamp);
      renewalTimestamp = nowTimestamp;
    }
  }

  private Duration limitRetryDelay(ArchiveView.Position position) {
    return view.findConnectedSnapshot(position.endTimestamp()) == null
        ? Comparators.min(retryDelay, MAX_URGENT_RETRY_DELAY)
        : retryDelay;
  }

  private boolean isBackupDue(ArchiveView.Position position) {
    Long snapshot = view.findConnectedSnapshot(position.endTimestamp());
    return snapshot == null
        || position.endTimestamp() - snapshot >= Timestamps.toInterval(schedule.fullInterval());
  }

  /** Another process may have written one. An outage of the target is no failed attempt. */
  private boolean isBackupDueByListing(ArchiveView.Position position) throws InterruptedException {
    try {
      view.refreshContent(position.archive());
      return isBackupDue(position);
    } catch (IOException exception) {
      Progress.printTimedMessage(errors, "Cannot list the archive: " + exception.getMessage());
      Thread.sleep(schedule.fileInterval());
      return false;
    }
  }

  private void writeBackup(Archive archive) throws IOException, InterruptedException {
    Manifest manifest;
    try {
      manifest = writerFactory.get().writeBackup(snapshot -> openDirectory(archive, snapshot));
    } finally {
      runningSnapshot = 0;
    }
    long snapshot = Long.parseLong(manifest.snapshot());
    archive.markComplete(snapshot);
    view.refreshContent(archive);
    Progress.printTimedMessage(
        errors, "Wrote a full backup at " + ArchiveContent.formatTime(snapshot));
  }

  private Target openDirectory(Archive archive, long snapshot)
      throws IOException, InterruptedException {
    while (true) {
      ArchiveView.Position position = view.getPosition();
      if (position == null) {
        throw new IOException("no changes are being copied");
      }
      if (position.durableTimestamp() >= snapshot) {
        runningSnapshot = snapshot;
        return archive.getFullBackup(snapshot);
      }
      Thread.sleep(ContinuousBackup.POLL_INTERVAL);
    }
  }
}
