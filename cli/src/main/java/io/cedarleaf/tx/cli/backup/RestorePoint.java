package io.cedarleaf.tx.cli.backup;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Range;
import com.google.common.primitives.Longs;
import io.cedarleaf.tx.api.CommitTimes;
import io.cedarleaf.tx.api.LostValues;
import io.cedarleaf.tx.api.ShardMap;
import io.cedarleaf.tx.api.proto.ClockHistory;
import io.cedarleaf.tx.api.proto.Key;
import io.cedarleaf.tx.cli.common.CommandException;
import io.cedarleaf.tx.transaction.runtime.Timestamps;
import io.cedarleaf.tx.transaction.timestamp.ExpiryDates;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The content of a full backup, or of an {@link Archive} at one timestamp. */
final class RestorePoint implements AutoCloseable {
  private static final String ID_SEPARATOR = "@";

  final Manifest manifest;

  /** The point has exactly the commits up to this timestamp. */
  final long timestamp;

  private final Target directory;
  private final @Nullable Archive archive;
  private final List<ChangeFile> changeFiles;
  private @Nullable SortedChanges changes;
  private Consumer<Key> lostKeyListener = _ -> {};

  private RestorePoint(
      Target directory,
      Manifest manifest,
      long timestamp,
      @Nullable Archive archive,
      List<ChangeFile> changeFiles) {
    this.directory = directory;
    this.manifest = manifest;
    this.timestamp = timestamp;
    this.archive = archive;
    this.changeFiles = changeFiles;
  }

  /** Reads no pages yet. Without requestedTimestamp, selects the newest one that target has. */
  static RestorePoint selectPoint(Target target, @Nullable Long requestedTimestamp)
      throws IOException {
    Archive archive = Archive.findArchive(target);
    if (archive == null) {
      Manifest manifest = Manifest.read(target);
      long snapshot = Long.parseLong(manifest.snapshot());
      if (requestedTimestamp != null && requestedTimestamp != snapshot) {
        throw new CommandException(
            "%s has only the snapshot at %s; omit --at, which needs a continuous backup"
                .formatted(target, ArchiveContent.formatTime(snapshot)));
      }
      return new RestorePoint(target, manifest, snapshot, null, List.of());
    }
    ArchiveContent content = archive.listContent();
    long timestamp = requestedTimestamp == null ? content.getEnd() : requestedTimestamp;
    // A time that the status has printed stands for the end of its microsecond.
    for (Range<Long> interval : content.listRestorableIntervals()) {
      if (CommitTimes.toEpochMicros(interval.upperEndpoint())
          == CommitTimes.toEpochMicros(timestamp)) {
        timestamp = Math.min(timestamp, interval.upperEndpoint());
      }
    }
    return selectPoint(archive, content, timestamp);
  }

  static RestorePoint selectPoint(Archive archive, ArchiveContent content, long timestamp)
      throws IOException {
    return createPoint(archive, content, content.selectSnapshot(timestamp), timestamp);
  }

  /** Returns the point whose ID ends backupId, or else another one at the same timestamp. */
  static RestorePoint selectStartedPoint(Archive archive, String backupId) throws IOException {
    return selectStartedPoint(archive, archive.listContent(), backupId);
  }

  static RestorePoint selectStartedPoint(Archive archive, ArchiveContent content, String backupId)
      throws IOException {
    long timestamp = requireNonNull(parseTimestamp(backupId));
    long newestSnapshot = content.selectSnapshot(timestamp);
    for (long snapshot :
        content
            .getSnapshots()
            .subSet(content.findCoverageStart(timestamp), true, newestSnapshot, false)) {
      // mutation archive-started-point: replace condition with `false`
      if (backupId.contains(archive.readManifest(snapshot).computeId())) {
        return createPoint(archive, content, snapshot, timestamp);
      }
    }
    return createPoint(archive, content, newestSnapshot, timestamp);
  }

  private static RestorePoint createPoint(
      Archive archive, ArchiveContent content, long snapshot, long timestamp) throws IOException {
    return new RestorePoint(
        archive.getFullBackup(snapshot),
        archive.readManifest(snapshot),
        timestamp,
        archive,
        content.selectChangeFiles(snapshot, timestamp));
  }

  /**
   * Returns the timestamp in an ID from {@link #computeId}, or null if that is of a full backup.
   */
  static @Nullable Long parseTimestamp(String id) {
    return id.contains(ID_SEPARATOR)
        ? Longs.tryParse(id.substring(id.indexOf(ID_SEPARATOR) + 1))
        : null;
  }

  String computeId() {
    return isFullBackup() ? manifest.computeId() : manifest.computeId() + ID_SEPARATOR + timestamp;
  }

  boolean isFullBackup() {
    return archive == null;
  }

  /** An archive's history also has the corrections of the clocks since the full backup. */
  ExpiryDates readExpiryDates() throws IOException {
    ClockHistory history = archive == null ? null : ArchiveDates.readHistory(archive.target());
    return new ExpiryDates(history == null ? manifest.decodeHistory() : history, timestamp);
  }

  int getShardCount() {
    return manifest.files().size();
  }

  /**
   * Returns the snapshot that a restore must declare: at least timestamp, and with the residue by
   * which the new cluster recognizes the source's snapshots.
   */
  long computeSnapshot() {
    long snapshot = Long.parseLong(manifest.snapshot());
    return timestamp == snapshot
        ? snapshot
        : Timestamps.findOracleTimestampAbove(timestamp, Timestamps.getResidue(snapshot));
  }

  /**
   * Verifies every file that the point needs, and sorts the changes below temporaryDirectory.
   *
   * @param partitionPrefix only these partitions will be read, and no outcomes. null for everything
   */
  void prepareContent(Path temporaryDirectory, @Nullable String partitionPrefix, PrintWriter errors)
      throws IOException, InterruptedException {
    verifyFullBackup(errors);
    if (archive == null) {
      return;
    }
    var sorted = new SortedChanges(ShardMap.createInitial(getShardCount()), temporaryDirectory);
    changes = sorted;
    lostKeyListener = key -> errors.println("Skipped a lost value of " + LostValues.formatKey(key));
    long snapshot = Long.parseLong(manifest.snapshot());
    Predicate<String> filter =
        partition -> partitionPrefix == null || partition.startsWith(partitionPrefix);
    try (var progress = new Progress(errors, "sort changes", 0)) {
      ClusterConnection.runTasks(
          changeFiles.size(),
          Manifest.READ_THREAD_COUNT,
          index -> {
            // Where two files overlap, only the earlier one counts.
            // mutation archive-overlap: replace `index == 0 ? snapshot : changeFiles.get(index -
            // 1).end()` with `0`
            long start = index == 0 ? snapshot : changeFiles.get(index - 1).end();
            changeFiles
                .get(index)
                .readTransactions(
                    archive,
                    transaction -> {
                      if (transaction.getCommitTimestamp() > start
                          && transaction.getCommitTimestamp() <= timestamp) {
                        sorted.addTransaction(transaction, filter, partitionPrefix == null);
                        progress.addRecords(
                            transaction.getChangesCount(), transaction.getSerializedSize());
                      }
                    });
            return index;
          });
    }
  }

  private void verifyFullBackup(PrintWriter errors) throws IOException, InterruptedException {
    try {
      manifest.verifyFiles(directory, errors);
    } catch (CommandException | NoSuchFileException exception) {
      long snapshot = Long.parseLong(manifest.snapshot());
      ArchiveContent content = archive == null ? null : archive.listContent();
      Long olderSnapshot = content == null ? null : content.getSnapshots().lower(snapshot);
      if (content != null
          && olderSnapshot != null
          && content.findCoverageEnd(olderSnapshot) >= timestamp) {
        errors.println(
            "An older full backup can restore the same time. To use it, move %s out of the archive."
                .formatted(directory));
      }
      throw exception;
    }
  }

  /** Passes the pages of one of the source's shards to consumer. Must follow prepareContent. */
  void readShard(int shard, PinnedSnapshot.PageConsumer consumer)
      throws IOException, InterruptedException {
    PageFile.Summary file = manifest.files().get(shard);
    if (archive == null) {
      PageFile.readPages(directory, shard, file, consumer);
      return;
    }
    try (var merger = new ChangeMerger(requireNonNull(changes), shard, consumer, lostKeyListener)) {
      PageFile.readPages(directory, shard, file, merger);
      merger.finishShard();
    }
  }

  @Override
  public void close() throws IOException {
    if (changes != null) {
      changes.close();
    }
  }
}
