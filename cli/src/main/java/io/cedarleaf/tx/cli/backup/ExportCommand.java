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
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;
import tools.jackson.core.exc.JacksonIOException;

/** Writes all records as JSON Lines. */
@Command(name = "export", description = "Write all records at one snapshot as JSON Lines.")
public final class ExportCommand implements Callable<Integer> {
  @Mixin private ConnectionOptions connectionOptions;
  @Mixin private PacingOptions pacing;
  @Mixin private OutputOptions output;

  @Parameters(paramLabel = "FILE", description = "A new file, or - for standard output.")
  private Path file;

  private record Report(String snapshot, long recordCount, double seconds) {}

  @Override
  public Integer call() throws IOException, InterruptedException {
    RateLimiter limiter = pacing.createLimiter();
    boolean writesStandardOutput = file.toString().equals("-");
    if (!writesStandardOutput && StrictFiles.exists(file)) {
      throw new CommandException(file + " already exists; export does not overwrite it");
    }
    try (ClusterConnection connection = connectionOptions.connect();
        PinnedSnapshot snapshot = PinnedSnapshot.open(connection, limiter);
        var progress = new Progress(output.getErr(), "export", connection.getShardCount())) {
      if (writesStandardOutput) {
        // Unlike System.out, this stream reports a closed pipe or a full disk.
        writeShards(connection, snapshot, new FileOutputStream(FileDescriptor.out), progress);
      } else {
        writeFile(connection, snapshot, progress);
      }
      String text =
          "Exported %s at snapshot %d".formatted(progress.formatTotals(), snapshot.getTimestamp());
      if (writesStandardOutput) {
        output.getErr().println(text);
      } else {
        output.printResult(
            new Report(
                Long.toString(snapshot.getTimestamp()),
                progress.getRecordCount(),
                progress.getElapsedSeconds()),
            text);
      }
    }
    return 0;
  }

  /** The file gets its name only when it is complete. */
  private void writeFile(ClusterConnection connection, PinnedSnapshot snapshot, Progress progress)
      throws IOException, InterruptedException {
    Path temporaryFile = Path.of(file + "." + ProcessHandle.current().pid() + ".partial");
    OutputStream stream = Files.newOutputStream(temporaryFile, StandardOpenOption.CREATE_NEW);
    temporaryFile.toFile().deleteOnExit();
    try (stream) {
      writeShards(connection, snapshot, stream, progress);
    }
    DurableFiles.publishFile(temporaryFile, file);
  }

  private static void writeShards(
      ClusterConnection connection, PinnedSnapshot snapshot, OutputStream stream, Progress progress)
      throws IOException, InterruptedException {
    var largeLogPermit = new Semaphore(1, /* fair= */ true);
    ClusterConnection.runTasks(
        connection.getShardCount(),
        connection.parallelism,
        shard -> {
          snapshot.readRecords(shard, new LineWriter(stream, progress, largeLogPermit));
          progress.finishShard();
          return snapshot.releaseShard(shard).join();
        });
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
