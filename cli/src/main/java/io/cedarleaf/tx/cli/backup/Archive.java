package io.cedarleaf.tx.cli.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import io.cedarleaf.tx.cli.common.CommandException;
import java.io.IOException;
import java.io.PrintWriter;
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

  private static final int FORMAT_VERSION = 1;
  private static final int MAX_FILE_BYTES = 4 << 10;

  /** Returns null if target is not an archive. */
  static @Nullable Archive findArchive(Target target) throws IOException {
    byte[] content = target.readFile(FILE_NAME, MAX_FILE_BYTES);
    if (content == null) {
      return null;
    }
    String path = target.formatPath(FILE_NAME);
    try {
      JsonNode tree = JsonMapper.shared().readTree(content);
      var archive =
          new Archive(target, tree.path("cluster_id").asString(""), tree.path("feed").asString(""));
      if (!archive.computeChecksum().equals(tree.path("checksum").asString(""))
          || tree.path("format_version").asInt(0) != FORMAT_VERSION) {
        throw new CommandException(
            "%s is damaged, or has another format_version than %d".formatted(path, FORMAT_VERSION));
      }
      return archive;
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
    JsonNode tree =
        JsonMapper.shared()
            .createObjectNode()
            .put("format_version", FORMAT_VERSION)
            .put("cluster_id", clusterId)
            .put("feed", archive.feedName)
            .put("checksum", archive.computeChecksum());
    target.writeFile(FILE_NAME, tree.toPrettyString() + "\n");
    return archive;
  }

  ArchiveContent listContent() throws IOException {
    return new ArchiveContent(target, target.listFiles());
  }

  Target getFullBackup(long snapshot) {
    return target.resolveDirectory(FULL_DIRECTORY + ChangeFile.formatTimestamp(snapshot));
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
    content.checkNoFileIsMissing();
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

  private String computeChecksum() {
    return Hashing.crc32c().hashString(clusterId + " " + feedName, UTF_8).toString();
  }
}
