package io.cedarleaf.tx.cli.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Longs;
import io.cedarleaf.tx.cli.common.CommandException;
import io.cedarleaf.tx.transaction.runtime.Timestamps;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * The files of a continuous backup: full backups, and {@link ChangeFile}s from the first one on.
 *
 * @param feedName the change feed that retains what the archive lacks
 */
record Archive(Target target, String clusterId, String feedName) {
  static final String FILE_NAME = "archive.json";
  static final String FULL_DIRECTORY = "full/";

  /** Marks an interval that the feed did not retain, so that no file is missing. */
  static final String GAP_SUFFIX = ".gap";

  /** Marks a full backup that has had a manifest, so that its loss is noticed. */
  static final String COMPLETE_SUFFIX = ".complete";

  private static final String LEASE_SUFFIX = ".lease";

  /** Exceeds the span of almost every change file. */
  private static final long LISTING_MARGIN = Timestamps.toInterval(Duration.ofMinutes(1));

  private static final int FORMAT_VERSION = 1;
  private static final int MAX_FILE_BYTES = 4 << 10;

  /** The content of archive.json. */
  private record Header(Archive archive, ChangeFile newestFile) {
    String computeChecksum() {
      String text = String.join(" ", archive.clusterId, archive.feedName, newestFile.formatName());
      return Hashing.crc32c().hashString(text, UTF_8).toString();
    }
  }

  /** Returns null if target is not an archive. */
  static @Nullable Archive findArchive(Target target) throws IOException {
    Header header = readHeader(target);
    if (header == null
        && !(target.resolveDirectory(ChangeFile.DIRECTORY).isEmpty()
            && target.resolveDirectory(FULL_DIRECTORY).isEmpty())) {
      throw new CommandException(target.formatPath(FILE_NAME) + " is missing");
    }
    return header == null ? null : header.archive;
  }

  /** Like findArchive, but throws if target is not an archive. */
  static Archive openArchive(Target target) throws IOException {
    Archive archive = findArchive(target);
    if (archive == null) {
      throw new CommandException(
          "%s is not a continuous backup: it has no %s".formatted(target, FILE_NAME));
    }
    return archive;
  }

  private static @Nullable Header readHeader(Target target) throws IOException {
    byte[] content = target.readFile(FILE_NAME, MAX_FILE_BYTES);
    if (content == null) {
      return null;
    }
    String path = target.formatPath(FILE_NAME);
    try {
      JsonNode tree = JsonMapper.shared().readTree(content);
      var header =
          new Header(
              new Archive(
                  target, tree.path("cluster_id").asString(""), tree.path("feed").asString("")),
              new ChangeFile(
                  tree.path("newest_file_start").asLong(0),
                  tree.path("newest_file_end").asLong(0)));
      if (!header.computeChecksum().equals(tree.path("checksum").asString(""))
          || tree.path("format_version").asInt(0) != FORMAT_VERSION) {
        throw new CommandException(
            "%s is damaged, or has another format_version than %d".formatted(path, FORMAT_VERSION));
      }
      return header;
    } catch (JacksonException exception) {
      throw new CommandException(
          path + " is damaged: " + exception.getOriginalMessage(), exception);
    }
  }

  /** Opens the archive of clusterId, or creates it in an empty target. */
  static Archive openForWriting(Target target, String clusterId) throws IOException {
    Archive archive = findArchive(target);
    if (archive != null && !archive.clusterId.equals(clusterId)) {
      throw new CommandException(
          "%s is the backup of cluster %s, but this is cluster %s; use a new target"
              .formatted(target, archive.clusterId, clusterId));
    }
    if (archive != null) {
      return archive;
    }
    // A crash can leave the unpublished first file.
    if (!target.isEmpty()
        && !target.listFiles().stream().allMatch(name -> name.startsWith(FILE_NAME))) {
      throw new CommandException(
          "%s is not empty, and has no %s; use a new target".formatted(target, FILE_NAME));
    }
    archive =
        new Archive(target, clusterId, "backup-" + UUID.randomUUID().toString().substring(0, 8));
    archive.writeNewestFile(new ChangeFile(0, 0));
    return archive;
  }

  /** Returns a change file that has been published, or one that ends at 0. Newer ones may exist. */
  ChangeFile readNewestFile() throws IOException {
    Header header = readHeader(target);
    if (header == null || !header.archive.clusterId.equals(clusterId)) {
      throw new CommandException(
          target.formatPath(FILE_NAME) + " is missing, or now belongs to another cluster");
    }
    return header.newestFile;
  }

  void writeNewestFile(ChangeFile file) throws IOException {
    JsonNode tree =
        JsonMapper.shared()
            .createObjectNode()
            .put("format_version", FORMAT_VERSION)
            .put("cluster_id", clusterId)
            .put("feed", feedName)
            .put("newest_file_start", Long.toString(file.start()))
            .put("newest_file_end", Long.toString(file.end()))
            .put("checksum", new Header(this, file).computeChecksum());
    target.writeFile(FILE_NAME, tree.toPrettyString() + "\n");
  }

  /** Must follow the manifest. */
  void markComplete(long snapshot) throws IOException {
    target.writeFile(formatFullName(snapshot) + COMPLETE_SUFFIX, "");
  }

  /** Declares that the full backup at snapshot was still being written at timestamp. */
  void renewLease(long snapshot, long timestamp) throws IOException {
    target.writeFile(formatFullName(snapshot) + LEASE_SUFFIX, Long.toString(timestamp));
  }

  /** Deletes the incomplete full backups whose leases were last renewed below timestamp. */
  void deleteAbandonedBackups(long timestamp) throws IOException {
    var content = new ArchiveContent(target, target.listFilesAfter(FULL_DIRECTORY), 0);
    for (var files : content.listIncompleteBackups().asMap().entrySet()) {
      byte[] lease = target.readFile(formatFullName(files.getKey()) + LEASE_SUFFIX, MAX_FILE_BYTES);
      Long renewal = lease == null ? null : Longs.tryParse(new String(lease, UTF_8));
      // mutation archive-lease: replace `requireNonNullElse(renewal, files.getKey())` with `0`
      if (requireNonNullElse(renewal, files.getKey()) < timestamp) {
        deleteFiles(files.getValue());
      }
    }
  }

  void deleteFiles(Collection<String> names) throws IOException {
    for (String name : names) {
      target.deleteFile(name);
    }
  }

  ArchiveContent listContent() throws IOException {
    long publishedEnd = readNewestFile().end();
    var content = new ArchiveContent(target, target.listFiles(), publishedEnd);
    // A listing is not atomic, so it can omit an older file that a running backup has just added.
    return content.findMissingFile() == null
        ? content
        : new ArchiveContent(target, target.listFiles(), publishedEnd);
  }

  /** Like listContent, but may omit the change files below timestamp, which can be very many. */
  ArchiveContent listContentFrom(long timestamp) throws IOException {
    long publishedEnd = readNewestFile().end();
    String startAfter =
        ChangeFile.DIRECTORY + ChangeFile.formatTimestamp(Math.max(0, timestamp - LISTING_MARGIN));
    var content = new ArchiveContent(target, target.listFilesAfter(startAfter), publishedEnd);
    return content.findCoverageEnd(timestamp) >= content.getExpectedChangeEnd()
        ? content
        : listContent();
  }

  static String formatFullName(long snapshot) {
    return FULL_DIRECTORY + ChangeFile.formatTimestamp(snapshot);
  }

  Target getFullBackup(long snapshot) {
    return target.resolveDirectory(formatFullName(snapshot));
  }

  Manifest readManifest(long snapshot) throws IOException {
    Manifest manifest = Manifest.read(getFullBackup(snapshot));
    if (!manifest.clusterId().equals(clusterId)
        || !manifest.snapshot().equals(Long.toString(snapshot))) {
      throw new CommandException(
          getFullBackup(snapshot).formatPath(Manifest.FILE_NAME)
              + " is damaged: it belongs to another backup");
    }
    return manifest;
  }

  /** Reads every file, and throws at the first that is damaged or missing. */
  void verifyFiles(PrintWriter progressOutput) throws IOException, InterruptedException {
    ArchiveContent content = listContent();
    String missingFile = content.findMissingFile();
    if (missingFile != null) {
      throw new CommandException(missingFile);
    }
    for (long snapshot : content.getSnapshots()) {
      readManifest(snapshot).verifyFiles(getFullBackup(snapshot), progressOutput);
    }
    List<ChangeFile> files = content.getChangeFiles();
    ClusterConnection.runTasks(
        files.size(),
        Manifest.READ_THREAD_COUNT,
        index -> {
          files.get(index).readTransactions(this, _ -> {});
          return index;
        });
  }
}
