package io.cedarleaf.tx.storage.wal;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.base.CharMatcher;
import io.cedarleaf.tx.storage.file.DirectFile;
import io.cedarleaf.tx.storage.file.DiskDirectory;
import io.cedarleaf.tx.storage.file.LogDirectory.LogFile;
import io.cedarleaf.tx.testing.DetectsMutation;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

@EnabledOnOs(OS.LINUX)
class DirectReadMemoryTest {
  private static final int READ_BYTES = 250_000;
  private static final int THREAD_COUNT = 100;
  private static final int READS_PER_THREAD = 30;

  @Test
  @DetectsMutation(
      name = "storage-direct-read-buffer",
      rule = "A direct read brings its own aligned buffer.")
  void leaksNoNativeMemoryInUnalignedReadsOfNewThreads(@TempDir Path path) throws Exception {
    Files.write(path.resolve("file"), new byte[1 << 20]);
    var target = ByteBuffer.allocate(READ_BYTES);
    try (LogFile file = new DiskDirectory(path).openDirectFile("file")) {
      assumeTrue(file instanceof DirectFile);
      long initialBytes = readResidentBytes();
      for (int threadIndex = 0; threadIndex < THREAD_COUNT; threadIndex++) {
        try (var executor = Executors.newSingleThreadExecutor()) {
          executor.submit(() -> readRepeatedly(file, target)).get();
        }
      }

      long totalBytes = (long) THREAD_COUNT * READS_PER_THREAD * READ_BYTES;
      assertThat(readResidentBytes() - initialBytes).isLessThan(totalBytes / 3);
    }
  }

  private static ByteBuffer readRepeatedly(LogFile file, ByteBuffer target) throws IOException {
    for (int count = 0; count < READS_PER_THREAD; count++) {
      file.read(/* position= */ 1, target.clear());
    }
    return target;
  }

  private static long readResidentBytes() throws IOException {
    String line =
        Files.readAllLines(Path.of("/proc/self/status")).stream()
            .filter(candidate -> candidate.startsWith("RssAnon:"))
            .findFirst()
            .orElseThrow();
    return Long.parseLong(CharMatcher.inRange('0', '9').retainFrom(line)) << 10;
  }
}
