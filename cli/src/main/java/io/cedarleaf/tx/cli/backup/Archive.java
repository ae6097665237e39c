package io.cedarleaf.tx.cli.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Longs;
import io.cedarleaf.tx.cli.common.CommandException;
import io.cedarleaf.tx.transaction.runtime.Timestamps;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.UUID;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * The files of a continuous backup: full backups, and {@link ChangeFile}s from the first one on.
 *
 * @param feedName the change feed that retains what the archive lacks. Only its suffix can change
 */
record Archive(Target target, String clusterId, String feedName) {
  static final String FILE_NAME = "archive.json";
  static final String FULL_DIRECTORY = "full/";

  /** Marks an interval that the feed did not retain, so that no file is missing. */
  static final String GAP_SUFFIX = ".gap";

  /** Marks a full backup that has had a manifest, so that its loss is noticed. */
  static final String COMPLETE_SUFFIX = ".complete";

  static final String FEED_SUFFIX_SEPARATOR = ".";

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
      // Another process may have created the archive meanwhile.
      header = readHeader(target);
      if (header == null) {
        throw new CommandException(target.formatPath(FILE_NAME) + " is missing");
      }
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
    if (archive == null) {
      // A crash can leave the unpublished first file.
      if (target.isEmpty()
          || target.listFiles().stream().allMatch(name -> name.startsWith(FILE_NAME))) {
        String feedName = "backup-" + UUID.randomUUID().toString().substring(0, 8);
        // mutation archive-exclusive-creation: replace `writeFileIfAbsent` with `writeFile`
        target.writeFileIfAbsent(
            FILE_NAME, new Archive(target, clusterId, feedName).formatHeader(new ChangeFile(0, 0)));
        archive = findArchive(target);
        if (archive == null) {
          throw new IOException(target.formatPath(FILE_NAME) + " is missing after its creation");
        }
      } else {
        archive = findArchive(target);
      }
    }
    if (archive == null) {
      throw new CommandException(
          "%s is not empty, and has no %s; use a new target".formatted(target, FILE_NAME));
    }
    if (!archive.clusterId.equals(clusterId)) {
      throw new CommandException(
          "%s is the backup of cluster %s, but this is cluster %s; use a new target"
              .formatted(target, archive.clusterId, clusterId));
    }
    return archive;
  }

  /** Returns the name of the archive's first feed, which tells it from others of its cluster. */
  String getName() {
    int index = feedName.indexOf(FEED_SUFFIX_SEPARATOR);
    return index < 0 ? feedName : feedName.substring(0, index);
  }

  /** Returns the archive of this cluster that the target has now, which may name another feed. */
  Archive reopenArchive() throws IOException {
    return readClusterHeader().archive;
  }

  private Header readClusterHeader() throws IOException {
    Header header = readHeader(target);
    if (header == null || !header.archive.clusterId.equals(clusterId)) {
      throw new IOException(
          target.formatPath(FILE_NAME) + " is missing, or now belongs to another cluster");
    }
    return header;
  }

  /** Returns a change file that has been published, or one that ends at 0. Newer ones may exist. */
  ChangeFile readNewestFile() throws IOException {
    Header header = readClusterHeader();
    if (!header.archive.getName().equals(getName())) {
      throw new IOException(target.formatPath(FILE_NAME) + " now belongs to another archive");
    }
    return header.newestFile;
  }

  /** Returns the target for all writes, which fail unless it has this archive with this feed. */
  Target guardTarget() {
    return new GuardedTarget(
        target,
        () -> {
          // mutation archive-header-guard: replace condition with `false`
          if (!reopenArchive().feedName.equals(feedName)) {
            throw new IOException(target.formatPath(FILE_NAME) + " now names another feed");
          }
        });
  }

  /** Returns this archive, with writes that also fail while the file name is missing. */
  Archive requireFile(String name) {
    return requireFile(() -> name);
  }

  /** Each check requires the file that nameSupplier then returns, or none for null. */
  Archive requireFile(Supplier<@Nullable String> nameSupplier) {
    GuardedTarget.Guard guard =
        () -> {
          String name = nameSupplier.get();
          // mutation archive-previous-file: replace condition with `false`
          if (name != null && !target.hasFile(name)) {
            throw new IOException(target.formatPath(name) + " is missing");
          }
        };
    return new Archive(new GuardedTarget(target, guard), clusterId, feedName);
  }

  /** Does nothing if archive.json already names a newer file. */
  void writeNewestFile(ChangeFile file) throws IOException {
    if (file.end() > readNewestFile().end()) {
      guardTarget().writeFile(FILE_NAME, formatHeader(file));
    }
  }

  /** Names another feed. Processes that pass the same timestamp choose the same one. */
  Archive replaceFeed(long timestamp) throws IOException {
    var archive = new Archive(target, clusterId, getName() + FEED_SUFFIX_SEPARATOR + timestamp);
    guardTarget().writeFile(FILE_NAME, archive.formatHeader(readNewestFile()));
    return archive;
  }

  private String formatHeader(ChangeFile newestFile) {
    JsonNode tree =
        JsonMapper.shared()
            .createObjectNode()
            .put("format_version", FORMAT_VERSION)
            .put("cluster_id", clusterId)
            .put("feed", feedName)
            .put("newest_file_start", Long.toString(newestFile.start()))
            .put("newest_file_end", Long.toString(newestFile.end()))
            .put("checksum", new Header(this, newestFile).computeChecksum());
    return tree.toPrettyString() + "\n";
  }

  /** Fails without the manifest, which another process may have pruned meanwhile. */
  void markComplete(long snapshot) throws IOException {
    requireFile(formatFullName(snapshot) + "/" + Manifest.FILE_NAME)
        .guardTarget()
        .writeFile(formatFullName(snapshot) + COMPLETE_SUFFIX, "");
  }

  /** Declares that the full backup at snapshot was still being written at timestamp. */
  void renewLease(long snapshot, long timestamp) throws IOException {
    guardTarget().writeFile(formatFullName(snapshot) + LEASE_SUFFIX, Long.toString(timestamp));
  }

  /** Deletes the incomplete full backups whose leases were last renewed below timestamp. */
  void deleteAbandonedBackups(long timestamp) throws IOException {
    var content = new ArchiveContent(target, target.listFilesAfter(FULL_DIRECTORY), 0);
    for (var files : content.listIncompleteBackups().asMap().entrySet()) {
      byte[] lease = target.readFile(formatFullName(files.getKey()) + LEASE_SUFFIX, MAX_FILE_BYTES);
      Long renewal = lease == null ? null : Longs.tryParse(new String(lease, UTF_8));
      // mutation archive-lease: replace `requireNonNullElse(renewal, files.getKey())` with `0`
      if (requireNonNullElse(renewal, files.getKey()) < timestamp) {
        deleteAbandonedBackup(files.getKey(), files.getValue());
      }
    }
  }

  /** A writer checks its claim after its manifest, so one of the two processes sees the other. */
  private void deleteAbandonedBackup(long snapshot, Collection<String> names) throws IOException {
    deleteFiles(names.stream().filter(name -> name.contains(DirectoryClaim.FILE_PREFIX)).toList());
    // mutation archive-abandoned-manifest: replace condition with `true`
    if (!getFullBackup(snapshot).hasFile(Manifest.FILE_NAME)) {
      deleteFiles(names);
    }
  }

  void deleteFiles(Collection<String> names) throws IOException {
    for (String name : names) {
      guardTarget().deleteFile(name);
    }
  }

  ArchiveContent listContent() throws IOException {
    long publishedEnd = readNewestFile().end();
    var content = new ArchiveContent(target, listFilesAfter(""), publishedEnd);
    // A listing is not atomic, so it can omit an older file that a running backup has just added.
    if (content.findMissingFile() == null) {
      return content;
    }
    // The second listing has that file, but can omit later ones in the same way.
    var repeated = new ArchiveContent(target, listFilesAfter(""), publishedEnd);
    if (repeated.findMissingFile() == null) {
      return repeated;
    }
    long end = content.getExpectedChangeEnd();
    ArchiveContent truncated = repeated.omitChangesFrom(end);
    return truncated.findMissingFile() == null && truncated.getChangeEnd() >= end
        ? truncated
        : repeated;
  }

  /** Throws instead of returning the empty listing of an absent volume. */
  List<String> listFilesAfter(String startAfter) throws IOException {
    List<String> names = target.listFilesAfter(startAfter);
    var _ = readNewestFile();
    return names;
  }

  /** Like listContent, but may omit the change files below timestamp, which can be very many. */
  ArchiveContent listContentFrom(long timestamp) throws IOException {
    long publishedEnd = readNewestFile().end();
    String startAfter =
        ChangeFile.DIRECTORY + ChangeFile.formatTimestamp(Math.max(0, timestamp - LISTING_MARGIN));
    var content = new ArchiveContent(target, listFilesAfter(startAfter), publishedEnd);
    return content.findCoverageEnd(timestamp) >= content.getExpectedChangeEnd()
        ? content
        : listContent();
  }

  static String formatFullName(long snapshot) {
    return FULL_DIRECTORY + ChangeFile.formatTimestamp(snapshot);
  }

  Target getFullBackup(long snapshot) {
    return guardTarget().resolveDirectory(formatFullName(snapshot));
  }

  Manifest readManifest(long snapshot) throws IOException {
    Manifest manifest = Manifest.findManifest(getFullBackup(snapshot));
    if (manifest == null) {
      throw new IOException(getFullBackup(snapshot).formatPath(Manifest.FILE_NAME) + " is missing");
    }
    if (!manifest.clusterId().equals(clusterId)
        || !manifest.snapshot().equals(Long.toString(snapshot))) {
      throw new CommandException(
          getFullBackup(snapshot).formatPath(Manifest.FILE_NAME)
              + " is damaged: it belongs to another backup");
    }
    return manifest;
  }
}
