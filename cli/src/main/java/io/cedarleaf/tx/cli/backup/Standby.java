package io.cedarleaf.tx.cli.backup;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.util.concurrent.Uninterruptibles;
import io.cedarleaf.tx.api.proto.ChangeBatch;
import io.cedarleaf.tx.api.proto.ClockHistory;
import io.cedarleaf.tx.api.proto.DateCorrection;
import io.cedarleaf.tx.api.proto.MaintenanceState;
import io.cedarleaf.tx.api.proto.RestoreFinish;
import io.cedarleaf.tx.api.proto.RestoreRequest;
import io.cedarleaf.tx.api.proto.StandbyStart;
import io.cedarleaf.tx.cli.common.CommandException;
import io.cedarleaf.tx.transaction.maintenance.AbortDelays;
import io.cedarleaf.tx.transaction.maintenance.ChangeWindow;
import io.cedarleaf.tx.transaction.timestamp.ExpiryDates;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Applies an archive to a standby cluster, and promotes that. All progress is in the shards'
 * replicated states, so any number of processes may do either, and may be killed at any time.
 */
final class Standby {
  private static final String ID_SCHEME = "standby:";
  private static final String NO_MARK_MESSAGE =
      "Cannot mark the archive, so nothing will fence the old primary, and 'cedartx standby unfence' will not refuse: ";
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
  private static final Duration RETRY_DELAY = Duration.ofSeconds(2);
  private static final Duration BLOCKED_BATCH_DELAY = Duration.ofMillis(5);
  private static final Duration RETENTION_INTERVAL = Duration.ofMinutes(1);

  /** How long a follower waits for the decision of a promotion that has stopped the shards. */
  private static final Duration PROMOTION_TIMEOUT = Duration.ofSeconds(10);

  private static final Duration SHUTDOWN_TIMEOUT = Duration.ofSeconds(50);

  private static final int MAX_SENDER_COUNT = 64;

  private final ClusterConnection connection;
  private final Archive archive;
  private final PrintWriter errors;

  /** Starts the ID of every restore that makes a standby of this archive. */
  private final String idPrefix;

  /** Held while the shards apply a window, and for good once the process is ending. */
  private final Semaphore windowPermit = new Semaphore(1, /* fair= */ true);

  /** The latest state of each shard. A {@link WindowReader} reads it for an error message. */
  private volatile List<MaintenanceState> states = List.of();

  Standby(ClusterConnection connection, Archive archive, PrintWriter errors) {
    if (archive.clusterId().equals(connection.map.getClusterId())) {
      throw new CommandException(
          "--endpoints names the primary that writes %s; pass the endpoints of the standby cluster"
              .formatted(archive.target()));
    }
    this.connection = connection;
    this.archive = archive;
    this.errors = errors;
    idPrefix = ID_SCHEME + archive.getName() + ":";
  }

  /** Outlasts outages of the cluster and the target. Returns once a promotion has begun. */
  void followArchive(Path temporaryDirectory) throws InterruptedException {
    while (true) {
      try {
        loadShards(temporaryDirectory);
        applyNewFiles();
        return;
      } catch (IOException | ClusterConnection.OutageException exception) {
        printMessage("Cannot follow the archive: " + exception.getMessage());
        Thread.sleep(RETRY_DELAY);
      }
    }
  }

  /**
   * Applies the archive up to maxTimestamp or its end, and makes the cluster serve. Returns the
   * timestamp up to which it has exactly the primary's commits.
   */
  long promoteCluster(@Nullable Long maxTimestamp) throws IOException, InterruptedException {
    return promoteCluster(maxTimestamp, /* isRehearsal= */ false);
  }

  /** With isRehearsal, the primary may keep serving. */
  long promoteCluster(@Nullable Long maxTimestamp, boolean isRehearsal)
      throws IOException, InterruptedException {
    states = connection.describeShards();
    checkLoaded();
    Restorer restorer = createRestorer();
    abandonIfPassed(maxTimestamp);
    ClockHistory history =
        requireNonNullElse(
            ArchiveDates.readHistory(archive.target()), ClockHistory.getDefaultInstance());
    if (!isPromoted()
        && !connection.hasVersion2()
        && new ExpiryDates(history, findHighestTimestamp()).shiftsDates()) {
      throw new CommandException(
          "the primary's clocks were wrong, and a standby at cluster version 1 would expire its values at other times; run 'cedartx cluster upgrade finalize' on the standby first");
    }
    // Shard 0 decides, but an accepted data loss can undo that there alone.
    long end = findMaximum(MaintenanceState::getPromotionTimestamp);
    boolean isDecided = end != 0;
    if (!isDecided) {
      printMessage("Verifying the files that the standby has not applied");
      end = verifyRemainingFiles(summarizeTimestamps().getMin(), maxTimestamp);
      states = connection.describeShards();
      abandonIfPassed(maxTimestamp);
    }
    printMessage("Stopping the shards for the promotion");
    long epoch = findMaximum(MaintenanceState::getPromotionEpoch);
    var proposal = RestoreRequest.newBuilder().setPromotionEpoch(epoch).setPromoteTimestamp(0);
    // No shard advances from here on, until shard 0 has decided on a timestamp or on resuming.
    states = restorer.sendToAllShards(proposal);
    abandonIfPassed(maxTimestamp);
    // An earlier run with --at may have decided without its limit mark.
    boolean isLimited = maxTimestamp != null || isDecided;
    // mutation standby-promotion-mark: replace `markArchive(isRehearsal, end, isLimited)` with
    // `null`
    IOException markFailure = markArchive(isRehearsal, end, isLimited);
    // A concurrent fence either sees the mark, or has its last file in this second listing.
    // mutation standby-listing-after-mark: replace condition with `false`
    if (!isDecided) {
      end = verifyRemainingFiles(end, maxTimestamp);
    }
    proposal.setPromoteTimestamp(Math.max(end, findHighestTimestamp()));
    long timestamp = restorer.sendToShard(0, proposal).getPromotionTimestamp();
    if (timestamp == 0) {
      throw new CommandException(
          "another promotion has resumed the standby, or it has lost data; run the command again");
    }
    // mutation standby-earlier-promotion: replace `timestamp > maxTimestamp` with `false`
    if (maxTimestamp != null && timestamp > maxTimestamp) {
      throw new CommandException(
          "--at is %s, but another promotion has already chosen %s (timestamp %d); run the command without --at, or use 'cedartx restore' on a new cluster"
              .formatted(
                  ArchiveContent.formatTime(maxTimestamp),
                  ArchiveContent.formatTime(timestamp),
                  timestamp));
    }
    // A concurrent promotion may have decided in a later epoch.
    proposal.setPromotionEpoch(connection.describeShards().getFirst().getPromotionEpoch());
    states = restorer.sendToAllShards(proposal.setPromoteTimestamp(timestamp));
    applyUpTo(timestamp);
    checkLoaded();
    restorer.finishRestore(RestoreFinish.newBuilder(), new ExpiryDates(history, timestamp), states);
    // A failing archive delays the promotion, but does not prevent it.
    if (markFailure != null || isRehearsal) {
      states = connection.describeShards();
      markFailure = markArchive(isRehearsal, timestamp, isLimited);
    }
    if (markFailure != null) {
      throw new CommandException(
          "the cluster serves, but run this command again. "
              + NO_MARK_MESSAGE
              + markFailure.getMessage());
    }
    return timestamp;
  }

  /** Returns the last failure, unless the archive is marked or may only be read. */
  private @Nullable IOException markArchive(boolean isRehearsal, long timestamp, boolean isLimited)
      throws InterruptedException {
    var marks = new PromotionMarks(archive);
    String standbyId = connection.map.getClusterId();
    long startNanos = System.nanoTime();
    while (true) {
      try {
        if (!isPromoted() || !marks.hasCompletedRehearsal(standbyId)) {
          marks.writeMark(standbyId, isRehearsal, timestamp);
          if (isRehearsal && isPromoted()) {
            marks.completeRehearsal(standbyId);
          }
        } else if (!isRehearsal && !marks.listTakeovers().contains(standbyId)) {
          printMessage(
              "The archive has this promotion as a rehearsal, so the cluster has no later commits, and nothing will fence the old primary");
        }
        if (isLimited) {
          marks.writeLimitMark(standbyId, timestamp);
        }
        return null;
      } catch (IOException exception) {
        if (archive.target().isWriteDenied(exception)) {
          printMessage(NO_MARK_MESSAGE + exception.getMessage());
          return null;
        }
        // mutation standby-mark-retry: replace condition with `true`
        if (connection.hasTimedOut(startNanos)) {
          return exception;
        }
        printMessage("Cannot mark the archive yet: " + exception.getMessage());
        Thread.sleep(RETRY_DELAY);
      }
    }
  }

  /** Lets the shards follow again, unless shard 0 has decided on a promotion's timestamp. */
  private void resumeShards(long epoch) throws IOException, InterruptedException {
    var resumption = RestoreRequest.newBuilder().setPromotionEpoch(epoch).setResume(true);
    if (createRestorer().sendToShard(0, resumption).getPromotionEpoch() >= epoch) {
      states = createRestorer().sendToAllShards(resumption);
    }
  }

  /** Leaves all shards at one timestamp, at which a promotion needs no file. */
  void stopAfterWindow() {
    // mutation standby-shutdown: delete statement
    var _ = Uninterruptibles.tryAcquireUninterruptibly(windowPermit, SHUTDOWN_TIMEOUT);
  }

  /** Returns the timestamp that all shards have reached. Throws unless they follow this archive. */
  long readTimestamp() throws IOException, InterruptedException {
    states = connection.describeShards();
    checkLoaded();
    long promotionTimestamp = findMaximum(MaintenanceState::getPromotionTimestamp);
    if (promotionTimestamp == 0
        && (states.stream().anyMatch(MaintenanceState::getPromoting)
            || new PromotionMarks(archive)
                .listRehearsals()
                .contains(connection.map.getClusterId()))) {
      throw new CommandException(
          "a promotion of the standby has begun, so it may not get later commits; for a switchover, create a new standby");
    }
    // mutation standby-fence-promoted: replace condition with `false`
    if (promotionTimestamp != 0) {
      throw new CommandException(
          "a promotion of the standby has already chosen %s, so it never gets later commits; for a switchover, create a new standby"
              .formatted(ArchiveContent.formatTime(promotionTimestamp)));
    }
    return summarizeTimestamps().getMin();
  }

  private void checkLoaded() {
    if (!states.stream().allMatch(MaintenanceState::hasStandbyPosition)) {
      throw new CommandException(
          "the cluster is not a standby, or the first load of a shard has not finished; run 'cedartx standby follow' first");
    }
    states.forEach(this::checkArchive);
  }

  private void checkArchive(MaintenanceState state) {
    if (!isIdOfArchive(state.getBackupId())) {
      throw new CommandException(
          "the cluster is the standby of another archive than %s: it has %s; pass that archive, or create a new cluster"
              .formatted(archive.target(), state.getBackupId()));
    }
  }

  /** Release 0.8.0 puts the whole name of the archive's current feed into the ID. */
  private boolean isIdOfArchive(String backupId) {
    return backupId.startsWith(idPrefix)
        || backupId.startsWith(ID_SCHEME + archive.getName() + Archive.FEED_SUFFIX_SEPARATOR);
  }

  boolean isPromoted() {
    return states.stream().noneMatch(MaintenanceState::getRestoring);
  }

  /**
   * Returns maxTimestamp or the archive's end. A promotion cannot give that up once it is decided.
   */
  private long verifyRemainingFiles(long verifiedTimestamp, @Nullable Long maxTimestamp)
      throws IOException, InterruptedException {
    long start = verifiedTimestamp;
    long end =
        maxTimestamp != null ? maxTimestamp : archive.listContentFrom(start).getExpectedChangeEnd();
    // mutation standby-verification: replace condition with `start < 0`
    while (start < end) {
      List<ChangeFile> files = selectFiles(start, end);
      ClusterConnection.runTasks(
          files.size(),
          connection.parallelism,
          index -> {
            files.get(index).readTransactions(archive, _ -> {});
            return index;
          });
      start = files.getLast().end();
    }
    return end;
  }

  /** Makes a new cluster a standby, or completes that. */
  void loadShards(Path temporaryDirectory) throws IOException, InterruptedException {
    states = connection.describeShards();
    states.stream().filter(MaintenanceState::hasStandbyPosition).forEach(this::checkArchive);
    // Only its own position shows that a shard is loaded, since each can lose data by itself.
    // mutation standby-own-load: replace `allMatch` with `anyMatch`
    while (!states.stream().allMatch(MaintenanceState::hasStandbyPosition)) {
      try (RestorePoint point = selectPoint()) {
        loadPoint(point, temporaryDirectory);
      }
      states = connection.describeShards();
    }
  }

  /** Returns early if another follower has begun to load another point meanwhile. */
  private void loadPoint(RestorePoint point, Path temporaryDirectory)
      throws IOException, InterruptedException {
    // Any full backup has the same content at the point's timestamp.
    String backupId = requireNonNullElse(findStartedId(), idPrefix + point.computeId());
    var restorer = new Restorer(connection, backupId, errors);
    restorer.checkEmpty(states);
    printMessage("Loading every commit up to " + ArchiveContent.formatTime(point.timestamp));
    List<MaintenanceState> loadedStates;
    try {
      loadedStates = restorer.loadPoint(point, temporaryDirectory);
    } catch (CommandException exception) {
      String startedId = connection.describeShards().getFirst().getBackupId();
      if (isIdOfArchive(startedId) && !startedId.equals(backupId)) {
        return;
      }
      throw exception;
    }
    point.manifest.printSkippedValues(errors);
    restorer.sendToLoadedShards(createStart(point.timestamp, point.manifest), loadedStates);
  }

  private @Nullable String findStartedId() {
    return states.stream()
        .map(MaintenanceState::getBackupId)
        .filter(this::isIdOfArchive)
        .findFirst()
        .orElse(null);
  }

  private RestorePoint selectPoint() throws IOException {
    String startedId = findStartedId();
    if (startedId != null) {
      return selectStartedPoint(startedId);
    }
    ArchiveContent content = archive.listContent();
    if (content.getSnapshots().isEmpty()) {
      throw new IOException("its first full backup is not complete yet");
    }
    if (!content.isRestorable(content.getEnd())) {
      throw new IOException("its newest time is not restorable yet");
    }
    return RestorePoint.selectPoint(archive, content, content.getEnd());
  }

  /** Throws IOException if a file of that point is missing, but may still arrive. */
  private RestorePoint selectStartedPoint(String backupId) throws IOException {
    long timestamp = requireNonNull(RestorePoint.parseTimestamp(backupId));
    ArchiveContent content = archive.listContent();
    if (!content.isRestorable(timestamp)
        && (content.getSnapshots().isEmpty() || content.getSnapshots().first() <= timestamp)) {
      throw new IOException(
          "it lacks files for %s, at which the load began"
              .formatted(ArchiveContent.formatTime(timestamp)));
    }
    return RestorePoint.selectStartedPoint(archive, content, backupId);
  }

  private void applyNewFiles() throws IOException, InterruptedException {
    printMessage(
        "The standby has every commit up to "
            + ArchiveContent.formatTime(summarizeTimestamps().getMin()));
    long nextRetentionNanos = System.nanoTime();
    try (WindowReader reader = openReader(Long.MAX_VALUE)) {
      while (waitUntilFollowing()) {
        long start = summarizeTimestamps().getMin();
        ChangeWindow window = reader.takeWindow(start);
        if (window != null) {
          applyToAllShards(window);
        }
        if (System.nanoTime() - nextRetentionNanos >= 0) {
          copyRetention(start);
          nextRetentionNanos = System.nanoTime() + RETENTION_INTERVAL.toNanos();
        }
        // Otherwise the shards have just returned their states.
        if (window == null) {
          states = connection.describeShards();
        }
      }
    }
  }

  /** Returns false once a promotion has its timestamp, or seems to have been interrupted. */
  private boolean waitUntilFollowing() throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    while (states.stream().anyMatch(MaintenanceState::getPromoting)) {
      if (findMaximum(MaintenanceState::getPromotionTimestamp) != 0
          || System.nanoTime() - startNanos > PROMOTION_TIMEOUT.toNanos()) {
        return false;
      }
      long epoch = states.getFirst().getPromotionEpoch();
      if (states.stream().anyMatch(state -> state.getPromotionEpoch() < epoch)) {
        // The promotion that resumed shard 0 may have been interrupted.
        resumeShards(epoch);
      }
      Thread.sleep(POLL_INTERVAL);
      states = connection.describeShards();
    }
    return true;
  }

  /** Only a full backup has the primary's retention settings. Also copies its clocks' lead. */
  private void copyRetention(long timestamp) throws IOException, InterruptedException {
    Long snapshot = archive.listContentFrom(timestamp).getSnapshots().floor(timestamp);
    if (snapshot != null && states.stream().allMatch(MaintenanceState::hasStandbyPosition)) {
      RestoreRequest.Builder start = createStart(timestamp, archive.readManifest(snapshot));
      // Only a shard at cluster version 2 has a loss_term, and accepts primary_correction.
      if (states.stream().allMatch(MaintenanceState::hasLossTerm)) {
        readLatestCorrection().ifPresent(start.getFollowBuilder()::setPrimaryCorrection);
      }
      createRestorer().sendToLoadedShards(start, states);
    }
  }

  /** Only the reported lag depends on the result, so a damaged file does not end the follower. */
  private Optional<DateCorrection> readLatestCorrection() throws IOException {
    try {
      return Optional.ofNullable(ArchiveDates.readHistory(archive.target()))
          .flatMap(history -> history.getCorrectionsList().reversed().stream().findFirst());
    } catch (CommandException exception) {
      printMessage("Cannot read the primary's clock history: " + exception.getMessage());
      return Optional.empty();
    }
  }

  /** Returns early if a promotion does not permit timestamp. */
  private void applyUpTo(long timestamp) throws IOException, InterruptedException {
    try (WindowReader reader = openReader(timestamp)) {
      for (long start = summarizeTimestamps().getMin();
          start < timestamp
              && states.stream().allMatch(state -> permitsTimestamp(state, timestamp));
          start = summarizeTimestamps().getMin()) {
        applyToAllShards(requireNonNull(reader.takeWindow(start)));
      }
    }
  }

  private WindowReader openReader(long maxTimestamp) {
    return new WindowReader(
        archive, connection.getShardMap(), this::selectFiles, maxTimestamp, errors);
  }

  private void applyToAllShards(ChangeWindow window) throws IOException, InterruptedException {
    windowPermit.acquire();
    try {
      states =
          ClusterConnection.runTasks(
              states.size(), MAX_SENDER_COUNT, shard -> applyWindow(shard, window));
    } finally {
      windowPermit.release();
    }
  }

  private List<ChangeFile> selectFiles(long start, long end) throws IOException {
    ChangeFile newestFile = archive.readNewestFile();
    if (newestFile.start() <= start && end <= newestFile.end()) {
      return List.of(newestFile);
    }
    ArchiveContent content = archive.listContentFrom(start);
    long coverageEnd = content.findCoverageEnd(start);
    if (coverageEnd > start) {
      return content.selectChangeFiles(start, Math.min(end, coverageEnd));
    }
    String cause =
        start < content.getExpectedChangeEnd()
            ? content.describeGap(start)
            : archive.target() + " ends there";
    String remedy =
        findHighestTimestamp() <= start
            ? "To serve the commits up to then, run 'cedartx standby promote --at %d'"
                .formatted(start)
            : "Some shards have passed that time, so it cannot be promoted without those changes. To serve, use 'cedartx restore' on a new cluster";
    String message =
        "the standby cannot pass %s, because %s. %s"
            .formatted(ArchiveContent.formatTime(start), cause, remedy);
    // mutation standby-late-file: replace condition with `true`
    if (content.isGapFinal(start)) {
      throw new CommandException(message + "; to follow again, create a new cluster");
    }
    throw new IOException(message);
  }

  private MaintenanceState applyWindow(int shard, ChangeWindow window) throws InterruptedException {
    Restorer restorer = createRestorer();
    MaintenanceState state = states.get(shard);
    while (permitsTimestamp(state, window.getEndTimestamp())) {
      ChangeBatch batch = window.createBatch(shard, state.getStandbyPosition());
      if (batch == null) {
        break;
      }
      RestoreRequest.Builder request = RestoreRequest.newBuilder().setApply(batch);
      // A node of release 0.8.0 refuses the field.
      if (!state.hasLossTerm()) {
        AbortDelays.foldDelays(request);
      }
      state = restorer.sendToShard(shard, request);
      if (state.getStandbyPosition().equals(batch.getStart())) {
        Thread.sleep(BLOCKED_BATCH_DELAY);
      }
    }
    return state;
  }

  /** Throws if a shard has passed maxTimestamp, after it has undone a stop by any run. */
  private void abandonIfPassed(@Nullable Long maxTimestamp)
      throws IOException, InterruptedException {
    if (maxTimestamp == null || findHighestTimestamp() <= maxTimestamp) {
      return;
    }
    String remedy = "pass a later time or none, or use 'cedartx restore' on a new cluster";
    // mutation standby-resume: replace condition with `false`
    if (states.stream().anyMatch(MaintenanceState::getPromoting)
        && findMaximum(MaintenanceState::getPromotionTimestamp) == 0) {
      if (states.stream().allMatch(MaintenanceState::hasLossTerm)) {
        resumeShards(findMaximum(MaintenanceState::getPromotionEpoch) + 1);
      } else {
        remedy += ". To follow again, finalize the standby's upgrade, and repeat this command";
      }
    }
    throw new CommandException(
        "--at is %s, but the standby has applied commits up to %s (timestamp %d); %s"
            .formatted(
                ArchiveContent.formatTime(maxTimestamp),
                ArchiveContent.formatTime(findHighestTimestamp()),
                findHighestTimestamp(),
                remedy));
  }

  private static boolean permitsTimestamp(MaintenanceState state, long timestamp) {
    return !state.getPromoting() || timestamp <= state.getPromotionTimestamp();
  }

  private long findMaximum(ToLongFunction<MaintenanceState> field) {
    return states.stream().mapToLong(field).max().orElseThrow();
  }

  /** Summarizes the timestamps up to which each shard has every commit. */
  private LongSummaryStatistics summarizeTimestamps() throws IOException {
    if (!states.stream().allMatch(MaintenanceState::hasStandbyPosition)) {
      throw new IOException(
          "a shard has lost its first load, which 'cedartx standby follow' repeats");
    }
    return states.stream()
        .mapToLong(state -> state.getStandbyPosition().getCommitTimestamp() - 1)
        .summaryStatistics();
  }

  private long findHighestTimestamp() {
    return ChangeWindow.findHighestTimestamp(states);
  }

  private Restorer createRestorer() {
    return new Restorer(connection, states.getFirst().getBackupId(), errors);
  }

  private static RestoreRequest.Builder createStart(long timestamp, Manifest manifest) {
    return RestoreRequest.newBuilder()
        .setFollow(
            StandbyStart.newBuilder()
                .setTimestamp(timestamp)
                .setOutcomeHorizonMillis(manifest.outcomeHorizonMillis())
                .setRetentionSeconds(manifest.retentionSeconds()));
  }

  private void printMessage(String message) {
    Progress.printTimedMessage(errors, message);
  }
}
