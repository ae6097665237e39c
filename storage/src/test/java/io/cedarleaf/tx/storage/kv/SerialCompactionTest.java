package io.cedarleaf.tx.storage.kv;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Range;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.cedarleaf.tx.storage.fake.MemoryDirectory;
import io.cedarleaf.tx.testing.DetectsMutation;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class SerialCompactionTest {
  private static final long CAPACITY_BYTES = 10L << 30;
  private static final int TRIGGER_FILE_COUNT = 8;

  @Test
  @Timeout(120)
  @DetectsMutation(
      name = "disk-full-serial-compaction",
      rule = "The stores of a nearly full disk run one compaction at a time.")
  void compactsOneStoreAtATimeOnANearlyFullDisk(@TempDir Path firstPath, @TempDir Path secondPath)
      throws Exception {
    var disk = new MemoryDirectory();
    disk.setCapacityBytes(CAPACITY_BYTES);
    disk.setForeignBytes(CAPACITY_BYTES / 100 * 85);
    try (var resources = new RocksResources(64 << 20);
        var first = RocksStore.openDatabase(firstPath, disk, resources, /* damaged= */ false);
        var second = RocksStore.openDatabase(secondPath, disk, resources, /* damaged= */ false)) {
      for (int key = 1; key <= TRIGGER_FILE_COUNT; key++) {
        // The last files are small, so both compactions become due at almost the same time.
        byte[] value = new byte[key < TRIGGER_FILE_COUNT ? 6 << 20 : 1];
        new Random(key).nextBytes(value);
        for (RocksStore store : List.of(first, second)) {
          store.write(
              new WriteBatch()
                  .addPut(Table.METADATA, Longs.toByteArray(0), ByteString.EMPTY)
                  .addPut(Table.METADATA, Longs.toByteArray(key), ByteString.copyFrom(value)));
          store.flush();
        }
      }
      waitForCompaction(firstPath);
      waitForCompaction(secondPath);
    }

    assertThat(findCompactionMicros(firstPath).isConnected(findCompactionMicros(secondPath)))
        .as("the compactions overlap")
        .isFalse();
  }

  private static void waitForCompaction(Path path) throws Exception {
    while (true) {
      try (var files = Files.list(path)) {
        if (files.filter(file -> file.toString().endsWith(".sst")).count() < TRIGGER_FILE_COUNT) {
          return;
        }
      }
      Thread.sleep(10);
    }
  }

  private static Range<Long> findCompactionMicros(Path path) throws Exception {
    String log = Files.readString(path.resolve("LOG"));
    return Range.open(
        findEventMicros(log, "compaction_started"), findEventMicros(log, "compaction_finished"));
  }

  private static long findEventMicros(String log, String event) {
    Matcher matcher = Pattern.compile("time_micros\": ([0-9]+).*" + event).matcher(log);
    assertThat(matcher.find()).as("LOG has the event %s", event).isTrue();
    return Long.parseLong(matcher.group(1));
  }
}
