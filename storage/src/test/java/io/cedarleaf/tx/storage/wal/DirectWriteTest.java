package io.cedarleaf.tx.storage.wal;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.cedarleaf.tx.raft.proto.Entry;
import io.cedarleaf.tx.storage.fake.MemoryDirectory;
import io.cedarleaf.tx.storage.file.DirectFile;
import io.cedarleaf.tx.storage.file.DiskDirectory;
import io.cedarleaf.tx.storage.file.LogDirectory;
import io.cedarleaf.tx.storage.mvcc.LogEntries;
import io.cedarleaf.tx.storage.runtime.TestEnvironment;
import io.cedarleaf.tx.testing.DetectsMutation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.AnnotatedElementContext;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.io.TempDirFactory;

/** Frames that start and end within a block. */
class DirectWriteTest {
  private static final Path TMPFS = Path.of("/dev/shm");

  static final class TmpfsFactory implements TempDirFactory {
    @Override
    public Path createTempDirectory(AnnotatedElementContext element, ExtensionContext context)
        throws IOException {
      assumeTrue(Files.isDirectory(TMPFS));
      return Files.createTempDirectory(TMPFS, "cedartx");
    }
  }

  private final Random random = new Random(1);
  private final List<Entry> entries = new ArrayList<>();
  private TestEnvironment environment;

  @Test
  void readsBackFramesOfAllSizesOnDisk(@TempDir Path path) throws IOException {
    checkFramesOfAllSizes(new DiskDirectory(path));
  }

  @Test
  void readsBackFramesOfAllSizesOnTmpfs(@TempDir(factory = TmpfsFactory.class) Path path)
      throws IOException {
    checkFramesOfAllSizes(new DiskDirectory(path));
  }

  @Test
  void usesThePageCacheIfTheDirectOpenFails(@TempDir Path path) throws IOException {
    try (var file = new DiskDirectory(path).openFile("file")) {
      assertThat(DirectFile.openFile(path.resolve("missing"), file)).isSameAs(file);
    }
  }

  @Test
  @DetectsMutation(
      name = "storage-log-partial-block",
      rule = "A write repeats the earlier frames of its first block unchanged.")
  void keepsTheEarlierFramesOfABlockWhoseWriteIsTorn() throws IOException {
    for (int round = 0; round < 200; round++) {
      entries.clear();
      var directory = new MemoryDirectory();
      WriteAheadLog log = openLog(directory);
      for (int count = 0; count < 3; count++) {
        entries.add(appendEntry(log, 1 + random.nextInt(700)));
      }
      directory.failNextSync();
      appendEntry(log, 1 + random.nextInt(3_000));
      directory.crash(random);

      log = openLog(directory);
      assertThat(log.getRecoveryProblem()).isEmpty();
      assertThat(log.getEntryCount()).isGreaterThanOrEqualTo(entries.size());
      assertThat(readEntries(log, 1)).isEqualTo(entries);
    }
  }

  private void checkFramesOfAllSizes(LogDirectory directory) throws IOException {
    try (WriteAheadLog log = openLog(directory)) {
      for (int count = 0; count < 100; count++) {
        entries.add(
            appendEntry(log, count == 50 ? 3 << 20 : 1 + random.nextInt(1 << (count % 20))));
        assertThat(readEntries(log, entries.size())).containsExactly(entries.getLast());
      }
      assertThat(readEntries(log, 1)).isEqualTo(entries);
    }
    try (WriteAheadLog log = openLog(directory)) {
      assertThat(log.getRecoveryProblem()).isEmpty();
      assertThat(readEntries(log, 1)).isEqualTo(entries);
    }
  }

  private WriteAheadLog openLog(LogDirectory directory) throws IOException {
    environment = new TestEnvironment(random);
    long segmentBytes = directory instanceof MemoryDirectory ? 16 << 10 : 2 << 20;
    return WriteAheadLog.open(directory, new WriteAheadLog.Options(segmentBytes), environment);
  }

  private Entry appendEntry(WriteAheadLog log, int dataBytes) {
    byte[] data = new byte[dataBytes];
    random.nextBytes(data);
    Entry entry = LogEntries.createEntry(entries.size() + 1, 1, data);
    log.appendEntries(0, List.of(entry));
    log.sync(() -> {});
    environment.runUntilIdle();
    return entry;
  }

  private List<Entry> readEntries(WriteAheadLog log, long firstIndex) {
    return environment.awaitResult(
        callback -> log.readEntries(0, firstIndex, entries.size(), Long.MAX_VALUE, callback));
  }
}
