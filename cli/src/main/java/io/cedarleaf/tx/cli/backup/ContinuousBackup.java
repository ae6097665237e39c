package io.cedarleaf.tx.cli.backup;

import com.google.common.base.Ticker;
import com.google.common.collect.Range;
import io.cedarleaf.tx.api.FeedPosition;
import io.cedarleaf.tx.api.Limits;
import io.cedarleaf.tx.api.proto.AcknowledgeFeedRequest;
import io.cedarleaf.tx.api.proto.CreateFeedRequest;
import io.cedarleaf.tx.api.proto.DeleteFeedRequest;
import io.cedarleaf.tx.api.proto.ListFeedsRequest;
import io.cedarleaf.tx.api.proto.MaintenanceRequest;
import io.cedarleaf.tx.api.proto.MaintenanceState;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.proto.Response;
import io.cedarleaf.tx.api.wire.FeedRequests;
import io.cedarleaf.tx.transaction.runtime.Timestamps;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Copies a change feed to an {@link Archive} until it is interrupted, beside a {@link
 * FullBackupScheduler}, an {@link ArchivePruner} and a {@link PromotionMonitor}. It publishes a
 * change file only next to its predecessor, acknowledges only published files, and after any
 * failure starts again from a listing.
 */
final class ContinuousBackup {
  static final Duration POLL_INTERVAL = Duration.ofMillis(50);

  /** How long an archive without any of its change files counts as an absent volume. */
  private static final Duration ABSENT_VOLUME_TIMEOUT = Duration.ofMinutes(10);

  /** A change file ends early once it has this size. One is filled while others are written. */
  private static final long MAX_FILE_BYTES =
      Math.min(64 << 20, Runtime.getRuntime().maxMemory() / 16);

  /**
   * After a file of this size, the next one is read in rounds, so that it is published once it is
   * full.
   */
  private static final long BUSY_FILE_BYTES = MAX_FILE_BYTES / 8;

  private static final int BUSY_ROUND_COUNT = 10;

  /** fileInterval is the longest time between two change files, and the delay after a failure. */
  record Schedule(Duration fileInterval, Duration fullInterval, Duration keptPeriod) {
    /** An idle cluster gets an empty file this often, and a backlog is copied in such steps. */
    Duration getMaxFileSpan() {
      return fileInterval.multipliedBy(5);
    }
  }

  /** The feed has expired, or no longer has the requested position. */
  static final class FeedExpiredException extends IOException {
    private static final long serialVersionUID = 1;

    FeedExpiredException(String message) {
      super(message);
    }
  }

  private final ClusterConnection connection;
  private final Schedule schedule;
  private final ArchiveView view;
  private final ArchiveDates dates = new ArchiveDates();
  private final FullBackupScheduler fullBackups;
  private final PrintWriter errors;

  private Archive archive;

  /** No file may have a change above this, and a cluster that lacks it has another history. */
  private volatile long durableTimestamp = 1;

  /** The feed has refused to return the changes above this timestamp. 0 if it has not. */
  private long refusedTimestamp;

  /** When the change files were last known to exist, by System.nanoTime. */
  private long lastFileNanos = System.nanoTime();

  /** The feed is read up to this timestamp, which is at most durableTimestamp. */
  private long roundTimestamp;

  /** When the last round of reads began, by System.nanoTime. */
  private long roundNanos;

  /** That of the last collected file, also if it was empty. */
  private long lastFileBytes;

  /** intervalListener is that of {@link ArchiveView}, but gets dates. */
  ContinuousBackup(
      ClusterConnection connection,
      Archive archive,
      Schedule schedule,
      Supplier<FullBackupWriter> writerFactory,
      Consumer<Range<Long>> intervalListener,
      PrintWriter errors) {
    this.connection = connection;
    this.archive = archive;
    this.schedule = schedule;
    this.errors = errors;
    view = new ArchiveView(timestamps -> intervalListener.accept(dates.removeLead(timestamps)));
    fullBackups =
        new FullBackupScheduler(view, schedule, writerFactory, Ticker.systemTicker(), errors);
  }

  /** Outlasts outages of the cluster and the target. Throws if the cluster refuses for good. */
  void runUntilInterrupted() throws IOException, InterruptedException {
    var monitor = new PromotionMonitor(connection, archive, schedule.fileInterval(), errors);
    ClusterConnection.runTasks(
        4,
        4,
        index -> {
          switch (index) {
            case 0 -> copyChanges();
            case 1 -> fullBackups.runUntilInterrupted();
            case 2 -> monitor.runUntilInterrupted();
            default -> new ArchivePruner(view, dates, schedule, errors).runUntilInterrupted();
          }
          return index;
        });
  }

  private void copyChanges() throws InterruptedException {
    while (true) {
      try (ChangeFilePublisher publisher = openFeed()) {
        ChangeCollector collector = createCollector(publisher.getSubmittedEnd());
        roundTimestamp = 0;
        roundNanos = System.nanoTime() - schedule.fileInterval().toNanos();
        while (true) {
          copyNextFile(collector, publisher);
        }
      } catch (IOException exception) {
        printMessage("Cannot copy changes: " + exception.getMessage());
        view.setPosition(null);
        Thread.sleep(schedule.fileInterval());
      }
    }
  }

  /** Continues at the end of the archive, or else at the start of a new feed. */
  private ChangeFilePublisher openFeed() throws IOException, InterruptedException {
    ArchiveContent content = reopenArchive();
    long end = content.getChangeEnd();
    long start = createFeed();
    // The metrics need the correction also if the next write fails.
    dates.setLatestCorrection(describeFirstShard().getClockHistory());
    // The listing follows the refusal, and a second process on this archive acknowledges only what
    // it has published. So the feed has another consumer, which still needs it.
    // mutation archive-shared-feed: replace condition with `false`
    if (Math.max(start, end) <= refusedTimestamp) {
      String sharedName = archive.feedName();
      archive = archive.replaceFeed(Math.max(start, end));
      printMessage(
          "The feed %s has released changes that the archive lacks. Delete that feed, unless a copy of the archive uses it"
              .formatted(sharedName));
      refusedTimestamp = 0;
      start = createFeed();
    }
    refusedTimestamp = 0;
    // Fails until a new feed starts above the archive, so that a gap always separates two
    // histories.
    acknowledgeChanges(Math.max(start, end));
    String previousFileName =
        content.getChangeFiles().stream()
            .max(Comparator.comparingLong(ChangeFile::end))
            .map(ChangeFile::formatName)
            .orElse(null);
    long restorableEnd =
        end != 0 || content.getSnapshots().isEmpty() ? end : content.getSnapshots().first();
    if (restorableEnd != 0 && restorableEnd < start) {
      String name =
          new ChangeFile(/* start= */ restorableEnd, /* end= */ start).formatStem()
              + Archive.GAP_SUFFIX;
      (previousFileName == null ? archive : archive.requireFile(previousFileName))
          .guardTarget()
          .writeFile(name, "");
      previousFileName = name;
      printMessage(
          "The changes after %s were not retained. Times are restorable again from the next full backup"
              .formatted(ArchiveContent.formatTime(restorableEnd)));
    }
    printMessage(
        "Copying the changes after %s from the feed %s"
            .formatted(ArchiveContent.formatTime(Math.max(start, end)), archive.feedName()));
    return new ChangeFilePublisher(
        archive, view, this::acknowledgeChanges, previousFileName, Math.max(start, end));
  }

  private ArchiveContent reopenArchive() throws IOException {
    Archive previous = archive;
    archive = previous.reopenArchive();
    if (!archive.feedName().equals(previous.feedName())) {
      printMessage(
          "The archive now names the feed %s instead of %s"
              .formatted(archive.feedName(), previous.feedName()));
      // Both describe the other feed, and a higher durableTimestamp would expire this one.
      durableTimestamp = 1;
      refusedTimestamp = 0;
    }
    dates.loadCorrection(archive.target());
    ArchiveContent content = view.refreshContent(archive);
    // Pruning keeps the newest change file.
    if (content.getChangeEnd() != 0 || content.getExpectedChangeEnd() == 0) {
      lastFileNanos = System.nanoTime();
    } else if (System.nanoTime() - lastFileNanos < ABSENT_VOLUME_TIMEOUT.toNanos()) {
      throw new IOException(
          "%s has lost all its files. Unless they return within %d minutes, the backup continues after a gap"
              .formatted(
                  archive.target().formatPath(ChangeFile.DIRECTORY),
                  ABSENT_VOLUME_TIMEOUT.toMinutes()));
    }
    durableTimestamp = Math.max(durableTimestamp, content.getEnd());
    return content;
  }

  /** Returns the start of the archive's feed. Replaces that only if it has expired. */
  private long createFeed() throws IOException, InterruptedException {
    var creation =
        Request.newBuilder()
            .setCreateFeed(
                CreateFeedRequest.newBuilder()
                    .setName(archive.feedName())
                    .setMaxLagSeconds(Limits.MAX_FEED_LAG_SECONDS));
    // The deletion has no effect if another process creates the feed after this timestamp.
    long observedTimestamp =
        executeRequest(Request.newBuilder().setListFeeds(ListFeedsRequest.getDefaultInstance()))
            .getFeedList()
            .getTimestamp();
    creation.getCreateFeedBuilder().setObservedTimestamp(observedTimestamp);
    Response response;
    try {
      response = executeRequest(creation);
    } catch (FeedExpiredException _) {
      executeRequest(
          Request.newBuilder()
              .setDeleteFeed(
                  DeleteFeedRequest.newBuilder()
                      .setName(archive.feedName())
                      .setObservedTimestamp(observedTimestamp)));
      refusedTimestamp = 0;
      creation.getCreateFeedBuilder().clearObservedTimestamp();
      response = executeRequest(creation);
    }
    return response.getFeedList().getFeeds(0).getStartTimestamp();
  }

  private void copyNextFile(ChangeCollector collector, ChangeFilePublisher publisher)
      throws IOException, InterruptedException {
    long maxSpan = Timestamps.toInterval(schedule.getMaxFileSpan());
    long maxEnd = collector.getEndTimestamp() + maxSpan;
    long dueNanos = roundNanos + schedule.fileInterval().toNanos();
    do {
      if (collector.getEndTimestamp() >= roundTimestamp) {
        startRound(publisher, dueNanos);
      }
      collector.requestPages(roundTimestamp);
      recordDates();
      publisher.setDurableTimestamp(durableTimestamp);
      fullBackups.renewLease(archive, durableTimestamp);
      collectChanges(collector, maxEnd);
    } while (!collector.isFull()
        && collector.getEndTimestamp() < maxEnd
        && roundNanos - dueNanos < 0);
    long end = collector.getEndTimestamp();
    // A switchover waits for the first file after the last commit.
    boolean isNeeded = collector.getSizeBytes() > 0 || lastFileBytes > 0;
    long span = end - publisher.getSubmittedEnd();
    if (span == 0) {
      return;
    }
    lastFileBytes = collector.getSizeBytes();
    List<byte[]> pages = collector.takePages();
    if (isNeeded || !publisher.hasPreviousFile() || span >= maxSpan) {
      publisher.submitFile(end, pages);
      lastFileNanos = System.nanoTime();
    }
    if (lastFileBytes >= MAX_FILE_BYTES) {
      roundTimestamp = durableTimestamp;
    }
  }

  /** Waits until the next round is due, at dueNanos at the latest, and raises roundTimestamp. */
  private void startRound(ChangeFilePublisher publisher, long dueNanos)
      throws IOException, InterruptedException {
    int roundCount = lastFileBytes >= BUSY_FILE_BYTES ? BUSY_ROUND_COUNT : 1;
    long intervalNanos =
        Math.min(schedule.fileInterval().toNanos() / roundCount, dueNanos - roundNanos);
    while (System.nanoTime() - roundNanos < intervalNanos) {
      Thread.sleep(Duration.ofNanos(roundNanos + intervalNanos - System.nanoTime()));
    }
    roundNanos = System.nanoTime();
    roundTimestamp = acknowledgeChanges(publisher.getPublishedEnd());
  }

  private void recordDates() throws IOException, InterruptedException {
    MaintenanceState state = describeFirstShard();
    dates.recordHistory(archive.guardTarget(), state);
  }

  private MaintenanceState describeFirstShard() throws IOException, InterruptedException {
    var describe = MaintenanceRequest.newBuilder().setDescribe(true).build();
    return executeRequest(connection.createRequest(0, describe).toBuilder()).getMaintenanceState();
  }

  private void collectChanges(ChangeCollector collector, long maxTimestamp)
      throws IOException, InterruptedException {
    try {
      collector.collectChanges(maxTimestamp, roundTimestamp);
    } catch (FeedExpiredException exception) {
      refusedTimestamp = collector.getEndTimestamp();
      throw exception;
    }
  }

  private ChangeCollector createCollector(long startTimestamp) {
    int partCount = FeedPartReader.choosePartCount(connection);
    List<FeedPartCursor> cursors =
        IntStream.range(0, partCount)
            .mapToObj(
                part ->
                    new FeedPartCursor(
                        new FeedPartReader(connection, archive.feedName(), partCount),
                        timestamp -> formatPosition(partCount, part, timestamp),
                        startTimestamp))
            .toList();
    return new ChangeCollector(cursors, startTimestamp, MAX_FILE_BYTES);
  }

  /**
   * Releases the changes up to timestamp, which must be durable in the archive. Throws unless the
   * cluster still has everything up to durableTimestamp, and returns the new value of that. So it
   * also notices that the cluster has returned to old disks during the reads for a file.
   */
  private synchronized long acknowledgeChanges(long timestamp)
      throws IOException, InterruptedException {
    var acknowledgment =
        AcknowledgeFeedRequest.newBuilder()
            .setName(archive.feedName())
            .setPosition(formatPosition(1, 0, timestamp))
            .setExpectedDurableTimestamp(durableTimestamp);
    durableTimestamp =
        executeRequest(Request.newBuilder().setAcknowledgeFeed(acknowledgment))
            .getFeedList()
            .getFeeds(0)
            .getDurableTimestamp();
    return durableTimestamp;
  }

  private String formatPosition(int count, int part, long timestamp) {
    return new FeedPosition(count, part, FeedPosition.createBoundAbove(timestamp), null)
        .formatPosition(archive.clusterId(), archive.feedName());
  }

  private Response executeRequest(Request.Builder request)
      throws IOException, InterruptedException {
    return requireAccepted(connection.execute(request.build()));
  }

  /** Throws IOException for a refusal that a later attempt can overcome. */
  private Response requireAccepted(Response response) throws IOException {
    String message = response.getRefusal().getCode() + ": " + response.getRefusal().getMessage();
    if (FeedRequests.isSupersededDeletion(response)) {
      throw new IOException(message);
    }
    return switch (response.getRefusal().getCode()) {
      case FEED_EXPIRED -> throw new FeedExpiredException(message);
      case FEED_NOT_FOUND, UNAVAILABLE, OVERLOADED -> throw new IOException(message);
      default -> ClusterConnection.requireAccepted("the feed " + archive.feedName(), response);
    };
  }

  private void printMessage(String message) {
    Progress.printTimedMessage(errors, message);
  }
}
