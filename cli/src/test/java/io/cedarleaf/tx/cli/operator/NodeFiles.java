package io.cedarleaf.tx.cli.operator;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.cedarleaf.tx.testing.Conditions;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.LongSummaryStatistics;

/** Finds and damages the files in a node's data directory. */
record NodeFiles(NodeProcess node) {
  List<Path> listFiles(String suffix) throws IOException {
    while (true) {
      try (var files = Files.walk(node.getDataDirectory())) {
        return files.filter(file -> file.toString().endsWith(suffix)).sorted().toList();
      } catch (UncheckedIOException error) {
        // A running node deletes files during the walk.
        if (!(error.getCause() instanceof NoSuchFileException)) {
          throw error;
        }
      }
    }
  }

  /** Waits for the first periodic flush, which starts 30 s after the loop has created its store. */
  void waitForFlush(int loopIndex) throws Exception {
    // A new node also flushes at once, when its groups raise their cluster version.
    waitForFlushAfter(loopIndex, "IDENTITY", Duration.ofSeconds(25));
  }

  /** Waits for the flush that has written the loop's first blob file. */
  void waitForFlushOfValues(int loopIndex) throws Exception {
    waitForFlushAfter(loopIndex, ".values", Duration.ZERO);
  }

  /** RocksDB ends a flush by adding the table file to its manifest. */
  private void waitForFlushAfter(int loopIndex, String fileName, Duration delay) throws Exception {
    Conditions.waitUntil(
        "loop %d has finished a table file %s after its first %s file"
            .formatted(loopIndex, delay, fileName),
        Duration.ofMinutes(2),
        () -> {
          LongSummaryStatistics startTimes = summarizeWriteTimes(loopIndex, fileName);
          long tableMillis = summarizeWriteTimes(loopIndex, ".sst").getMax();
          return startTimes.getCount() > 0
              && tableMillis >= startTimes.getMin() + delay.toMillis()
              && summarizeWriteTimes(loopIndex, "MANIFEST-").getMax() >= tableMillis;
        });
    // The loop then truncates its log.
    Thread.sleep(1000);
  }

  private LongSummaryStatistics summarizeWriteTimes(int loopIndex, String namePart)
      throws IOException {
    return listFiles("").stream()
        .filter(file -> file.toString().contains("loop-" + loopIndex))
        .filter(file -> file.getFileName().toString().contains(namePart))
        .mapToLong(file -> file.toFile().lastModified())
        .filter(millis -> millis > 0)
        .summaryStatistics();
  }

  /** Changes, in place, one byte of every occurrence of text in a file with suffix. */
  void damageText(String suffix, String text) throws IOException {
    int damageCount = 0;
    for (Path file : listFiles(suffix)) {
      String content = new String(Files.readAllBytes(file), ISO_8859_1);
      for (int offset = content.indexOf(text);
          offset >= 0;
          offset = content.indexOf(text, offset + 1)) {
        try (var channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
          channel.write(ByteBuffer.wrap(new byte[] {'#'}), offset);
        }
        damageCount++;
      }
    }
    if (damageCount == 0) {
      throw new AssertionError("no file with suffix=%s holds text=%s".formatted(suffix, text));
    }
  }
}
