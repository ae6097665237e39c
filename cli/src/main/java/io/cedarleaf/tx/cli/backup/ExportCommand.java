package io.cedarleaf.tx.cli.backup;

import com.google.common.io.CountingOutputStream;
import com.google.common.util.concurrent.RateLimiter;
import io.cedarleaf.tx.api.proto.BackupPage;
import io.cedarleaf.tx.api.proto.KeyRecord;
import io.cedarleaf.tx.cli.common.CommandException;
import io.cedarleaf.tx.cli.common.OutputOptions;
import io.cedarleaf.tx.server.json.JsonRecords;
import io.cedarleaf.tx.server.json.JsonResponses;
import io.cedarleaf.tx.storage.file.StrictFiles;
import io.cedarleaf.tx.transaction.timestamp.ExpiryDates;
import java.io.ByteArrayOutputStream;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.core.exc.JacksonIOException;

/** Writes all records as JSON Lines. */
@Command(
    name = "export",
    description = "Write the records of a cluster or a backup at one snapshot as JSON Lines.")
public final class ExportCommand implements Callable<Integer> {
  @Mixin private ConnectionOptions connectionOptions;
  @Mixin private PacingOptions pacing;
  @Mixin private OutputOptions output;

  @Parameters(paramLabel = "FILE", description = "A new file, or - for standard output.")
  private Path file;

  @Option(
      names = "--prefix",
      paramLabel = "TEXT",
      description = "Only the partitions that start with this.")
  private String partitionPrefix = "";

  @Option(
      names = "--from",
      paramLabel = "TARGET",
      description = "Read this backup instead of a cluster: a directory, or s3://BUCKET/PREFIX.")
  private @Nullable String location;

  @Mixin private TargetOptions targetOptions;
  @Mixin private RestorePointOptions pointOptions;

  private record Report(String snapshot, long recordCount, double seconds) {}

  /** Passes the pages of one shard to consumer. */
  private interface ShardReader {
    void readShard(int shard, PinnedSnapshot.PageConsumer consumer)
        throws IOException, InterruptedException;
  }

  private record Source(
      long timestamp, ExpiryDates dates, int shardCount, int threadCount, ShardReader reader) {}

  @Override
  public Integer call() throws IOException, InterruptedException {
    RateLimiter limiter = pacing.createLimiter();
    if (location == null && pointOptions.time != null) {
      throw targetOptions.createUsageError("--at needs --from with a continuous backup");
    }
    if (!writesStandardOutput() && StrictFiles.exists(file)) {
      throw new CommandException(file + " already exists; export does not overwrite it");
    }
    if (location != null) {
      try (var point = pointOptions.selectPoint(targetOptions.openTarget(location))) {
        point.prepareContent(pointOptions.temporary.directory, partitionPrefix, output.getErr());
        point.manifest.printSkippedValues(output.getErr());
        exportRecords(
            new Source(
                point.timestamp,
                point.readExpiryDates(),
                point.getShardCount(),
                Manifest.READ_THREAD_COUNT,
                point::readShard));
      }
      return 0;
    }
    try (ClusterConnection connection = connectionOptions.connect();
        PinnedSnapshot snapshot = PinnedSnapshot.open(connection, limiter)) {
      ShardReader reader =
          (shard, consumer) -> {
            snapshot.readRecords(shard, consumer);
            snapshot.releaseShard(shard).join();
          };
      exportRecords(
          new Source(
              snapshot.getTimestamp(),
              connection.fetchExpiryDates(0),
              connection.getShardCount(),
              connection.parallelism,
              reader));
    }
    return 0;
  }

  private boolean writesStandardOutput() {
    return file.toString().equals("-");
  }

  private void exportRecords(Source source) throws IOException, InterruptedException {
    try (var progress = new Progress(output.getErr(), "export", source.shardCount)) {
      if (writesStandardOutput()) {
        // Unlike System.out, this stream reports a closed pipe or a full disk.
        writeShards(source, new FileOutputStream(FileDescriptor.out), progress);
      } else {
        writeFile(source, progress);
      }
      String text =
          "Exported %s at snapshot %d (%s)"
              .formatted(
                  progress.formatTotals(),
                  source.timestamp,
                  ArchiveContent.formatTime(source.timestamp));
      if (writesStandardOutput()) {
        output.getErr().println(text);
      } else {
        output.printResult(
            new Report(
                Long.toString(source.timestamp),
                progress.getRecordCount(),
                progress.getElapsedSeconds()),
            text);
      }
    }
  }

  /** The file gets its name only when it is complete. */
  private void writeFile(Source source, Progress progress)
      throws IOException, InterruptedException {
    Path temporaryFile = Path.of(file + "." + ProcessHandle.current().pid() + ".partial");
    OutputStream stream = Files.newOutputStream(temporaryFile, StandardOpenOption.CREATE_NEW);
    temporaryFile.toFile().deleteOnExit();
    try (stream) {
      writeShards(source, stream, progress);
    }
    DurableFiles.publishFile(temporaryFile, file);
  }

  private void writeShards(Source source, OutputStream stream, Progress progress)
      throws IOException, InterruptedException {
    var largeLogPermit = new Semaphore(1, /* fair= */ true);
    ClusterConnection.runTasks(
        source.shardCount,
        source.threadCount,
        shard -> {
          var writer = new LineWriter(stream, progress, largeLogPermit);
          source.reader.readShard(
              shard, page -> writer.acceptPage(selectRecords(page, source.dates)));
          progress.finishShard();
          return shard;
        });
  }

  private BackupPage selectRecords(BackupPage page, ExpiryDates dates) {
    return BackupPage.newBuilder()
        .addAllRecords(
            page.getRecordsList().stream()
                .filter(record -> record.getKey().getPartition().startsWith(partitionPrefix))
                .map(record -> convertExpiry(record, dates))
                .toList())
        .build();
  }

  private static KeyRecord convertExpiry(KeyRecord keyRecord, ExpiryDates dates) {
    if (keyRecord.getExpiresAt() == 0) {
      return keyRecord;
    }
    long date = dates.computeDate(keyRecord.getVersion().getTimestamp(), keyRecord.getExpiresAt());
    return keyRecord.toBuilder().setExpiresAt(date).build();
  }

  /** Formats one shard's pages. Holds the parts of a log until its oldest has arrived. */
  static final class LineWriter implements PinnedSnapshot.PageConsumer {
    /** A writer needs largeLogPermit to hold more of an unfinished log. */
    static final int MAX_SMALL_LOG_BYTES = 4 << 20;

    private final OutputStream stream;
    private final Progress progress;
    private final List<KeyRecord> parts = new ArrayList<>();
    private final Semaphore largeLogPermit;
    private long partBytes;
    private boolean holdsPermit;

    /** All shards share largeLogPermit. If its holder fails, runTasks interrupts the others. */
    LineWriter(OutputStream stream, Progress progress, Semaphore largeLogPermit) {
      this.largeLogPermit = largeLogPermit;
      this.stream = stream;
      this.progress = progress;
    }

    @Override
    public void acceptPage(BackupPage page) throws IOException {
      var lines = new ByteArrayOutputStream(2 * page.getSerializedSize());
      for (KeyRecord part : page.getRecordsList()) {
        parts.add(part);
        partBytes +=
            part.getEntriesList().stream()
                .mapToLong(entry -> JsonRecords.getEntryBytes(entry.getValue()))
                .sum();
        if (partBytes > JsonRecords.MAX_LOG_BYTES) {
          throw new CommandException(
              "the log at partition \"%s\", item \"%s\" exceeds the limit of %d bytes for one line; use backup"
                  .formatted(
                      part.getKey().getPartition(),
                      part.getKey().getItem(),
                      JsonRecords.MAX_LOG_BYTES));
        }
        if (part.getCursor().isEmpty() && parts.size() > 1) {
          // Such a log is the first record of its last page, so no line is buffered before it.
          writeLargeRecord(joinParts());
        } else if (part.getCursor().isEmpty()) {
          lines.writeBytes(JsonResponses.formatRecord(joinParts()));
        }
      }
      synchronized (stream) {
        lines.writeTo(stream);
      }
      progress.addRecords(Progress.countRecords(page), lines.size());
      updatePermit();
    }

    private void updatePermit() throws InterruptedIOException {
      // mutation export-large-log-permit: replace `partBytes > MAX_SMALL_LOG_BYTES` with `false`
      boolean needsPermit = partBytes > MAX_SMALL_LOG_BYTES;
      if (needsPermit && !holdsPermit) {
        try {
          largeLogPermit.acquire();
        } catch (InterruptedException exception) {
          Thread.currentThread().interrupt();
          throw new InterruptedIOException("interrupted while waiting for largeLogPermit");
        }
      } else if (holdsPermit && !needsPermit) {
        largeLogPermit.release();
      }
      holdsPermit = needsPermit;
    }

    /** Buffers no line, since escapes can make it six times as large as keyRecord. */
    private void writeLargeRecord(KeyRecord keyRecord) throws IOException {
      var counter = new CountingOutputStream(stream);
      try {
        synchronized (stream) {
          JsonResponses.writeRecordLine(counter, keyRecord);
        }
      } catch (JacksonIOException exception) {
        throw exception.getCause();
      }
      progress.addRecords(0, counter.getCount());
    }

    private KeyRecord joinParts() {
      KeyRecord.Builder joined = parts.getFirst().toBuilder().clearCursor().clearEntries();
      parts.reversed().forEach(part -> joined.addAllEntries(part.getEntriesList()));
      parts.clear();
      partBytes = 0;
      return joined.build();
    }
  }
}
