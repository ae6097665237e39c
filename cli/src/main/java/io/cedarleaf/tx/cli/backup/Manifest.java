package io.cedarleaf.tx.cli.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.google.common.hash.Hashing;
import io.cedarleaf.tx.api.proto.ClockHistory;
import io.cedarleaf.tx.cli.common.CommandException;
import io.cedarleaf.tx.cli.common.OutputOptions;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/**
 * The description of a backup. It is written last, so a directory without one is incomplete.
 *
 * @param snapshot a decimal string, since many JSON tools round large numbers
 * @param outcomeHorizonMillis outcomes of IDs created before this Unix time may have been purged
 * @param files in shard order
 * @param skippedValues null unless the backup omits lost values
 * @param clockHistory null unless the source's dates of expiry differ from expires_at
 */
record Manifest(
    int formatVersion,
    String clusterId,
    String startTime,
    String snapshot,
    long retentionSeconds,
    long outcomeHorizonMillis,
    List<PageFile.Summary> files,
    @JsonInclude(JsonInclude.Include.NON_NULL) SkippedValues.@Nullable Summary skippedValues,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String clockHistory) {
  /** Version 2 added skippedValues, and version 3 trimmed logs and abort times. */
  static final int FORMAT_VERSION = 3;

  /** Only for a backup with clockHistory, so that release 0.8.0 reads all others. */
  static final int HISTORY_FORMAT_VERSION = 4;

  static final String FILE_NAME = "manifest.json";
  static final int READ_THREAD_COUNT = Math.min(8, Runtime.getRuntime().availableProcessors());
  private static final String ID_FIELD = "backup_id";
  private static final int MAX_FILE_BYTES = 32 << 20;
  private static final JsonMapper MAPPER =
      JsonMapper.builder().propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE).build();

  /** What a command reports about a backup. */
  record Report(
      String backupId,
      String snapshot,
      long recordCount,
      long outcomeCount,
      long sizeBytes,
      double seconds) {}

  static Manifest read(Target directory) throws IOException {
    Manifest manifest = findManifest(directory);
    if (manifest == null) {
      throw new CommandException(
          "%s is not a complete backup: it has no %s".formatted(directory, FILE_NAME));
    }
    return manifest;
  }

  /** Returns null if directory has none. */
  static @Nullable Manifest findManifest(Target directory) throws IOException {
    String file = directory.formatPath(FILE_NAME);
    byte[] content = directory.readFile(FILE_NAME, MAX_FILE_BYTES);
    if (content == null) {
      return null;
    }
    try {
      JsonNode tree = MAPPER.readTree(content);
      JsonNode version = tree.path("format_version");
      if (!(tree instanceof ObjectNode object) || !version.isInt()) {
        throw new CommandException(file + " is damaged: it has no format_version");
      }
      if (version.asInt() < 1 || version.asInt() > HISTORY_FORMAT_VERSION) {
        throw new CommandException(
            "%s has format_version %s; this program reads versions 1 to %d"
                .formatted(file, version, HISTORY_FORMAT_VERSION));
      }
      String backupId = object.path(ID_FIELD).asString("");
      object.remove(ID_FIELD);
      Manifest manifest = MAPPER.treeToValue(object, Manifest.class);
      if (!manifest.computeId().equals(backupId)) {
        throw new CommandException(
            file + " is damaged: backup_id is not the checksum of its content");
      }
      return manifest;
    } catch (JacksonException exception) {
      throw new CommandException(
          file + " is damaged: " + exception.getOriginalMessage(), exception);
    }
  }

  void write(Target directory) throws IOException {
    ObjectNode tree = MAPPER.valueToTree(this);
    directory.writeFile(FILE_NAME, tree.put(ID_FIELD, computeId()).toPrettyString() + "\n");
  }

  /** Returns a checksum of this manifest, and so of the whole backup. */
  String computeId() {
    var text = new StringBuilder();
    text.append(
        "%s %s %s %s %s %s"
            .formatted(
                formatVersion,
                clusterId,
                startTime,
                snapshot,
                retentionSeconds,
                outcomeHorizonMillis));
    for (PageFile.Summary file : requireNonNullElse(files, List.<PageFile.Summary>of())) {
      text.append(
          " %s %s %s %s"
              .formatted(file.sha256(), file.sizeBytes(), file.recordCount(), file.outcomeCount()));
    }
    if (skippedValues != null) {
      text.append(" %s %s".formatted(skippedValues.count(), skippedValues.keys()));
    }
    if (clockHistory != null) {
      text.append(' ').append(clockHistory);
    }
    return Hashing.sha256().hashString(text, UTF_8).toString().substring(0, 32);
  }

  ClockHistory decodeHistory() {
    // backup_id has verified the text.
    return clockHistory == null
        ? ClockHistory.getDefaultInstance()
        : requireNonNull(ArchiveDates.decodeHistory(clockHistory));
  }

  /** Reads every file, and throws at the first damage. */
  void verifyFiles(Target directory, PrintWriter progressOutput)
      throws IOException, InterruptedException {
    try (var progress = new Progress(progressOutput, "verify", files.size())) {
      ClusterConnection.runTasks(
          files.size(),
          READ_THREAD_COUNT,
          shard -> {
            PageFile.readPages(directory, shard, files.get(shard), progress::addPage);
            progress.finishShard();
            return shard;
          });
    }
  }

  void printSkippedValues(PrintWriter errors) {
    if (skippedValues != null) {
      errors.printf(
          "This backup omits %d lost values or log entries. skipped_values in its %s names their keys.%n",
          skippedValues.count(), FILE_NAME);
    }
  }

  void printReport(OutputOptions output, String verb, long startNanos) {
    printSkippedValues(output.getErr());
    if (formatVersion == 1) {
      output
          .getErr()
          .println(
              "This backup is from a release before 0.5.0. If that was 0.1.0, it can lack a counter that was being added to, which its files cannot show.");
    }
    var report =
        new Report(
            computeId(),
            snapshot,
            files.stream().mapToLong(PageFile.Summary::recordCount).sum(),
            files.stream().mapToLong(PageFile.Summary::outcomeCount).sum(),
            files.stream().mapToLong(PageFile.Summary::sizeBytes).sum(),
            (System.nanoTime() - startNanos) / 1e9);
    output.printResult(
        report,
        String.format(
            Locale.ROOT,
            "%s backup %s in %.1f s: %,d records and %,d outcomes (%,d bytes) at snapshot %s",
            verb,
            report.backupId(),
            report.seconds(),
            report.recordCount(),
            report.outcomeCount(),
            report.sizeBytes(),
            snapshot));
  }
}
