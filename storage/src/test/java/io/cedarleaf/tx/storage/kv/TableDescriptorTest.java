package io.cedarleaf.tx.storage.kv;

import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.cedarleaf.tx.storage.fake.MemoryStore;
import io.cedarleaf.tx.storage.kv.KeyValueStore.View;
import io.cedarleaf.tx.testing.KnownBug;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** The limit of open files applies to a whole process, so another one opens the store. */
@EnabledOnOs(OS.LINUX)
class TableDescriptorTest {
  /** The JVM and its class path need a part of these. */
  private static final int DESCRIPTOR_LIMIT = 128;

  private static final int FILE_COUNT = DESCRIPTOR_LIMIT;
  private static final int MEMORY_BYTES = 16 << 20;

  @Test
  void readsMoreTableFilesThanTheProcessMayKeepOpen(@TempDir Path directory) throws Exception {
    Path storeDirectory = Files.createDirectory(directory.resolve("store"));
    writeTableFiles(storeDirectory);
    Path log = directory.resolve("process.log");
    var builder =
        new ProcessBuilder(
            "sh",
            "-c",
            "ulimit -n " + DESCRIPTOR_LIMIT + " && exec \"$@\"",
            "sh",
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-XX:TieredStopAtLevel=1",
            "--enable-native-access=ALL-UNNAMED",
            "--add-opens=java.base/jdk.internal.misc=ALL-UNNAMED",
            "--class-path=" + System.getProperty("java.class.path"),
            RowReader.class.getName(),
            storeDirectory.toString());
    // The expected message is the C library's.
    builder.environment().put("LC_ALL", "C");

    Process process = builder.redirectErrorStream(true).redirectOutput(log.toFile()).start();
    try {
      assertThat(process.waitFor(5, MINUTES)).as("the reader has exited").isTrue();
    } finally {
      process.destroyForcibly();
    }

    String output = Files.readString(log);
    KnownBug.expectFailure(
        "X524",
        "Too many open files",
        () -> assertThat(process.exitValue()).as("%s", output).isZero());
  }

  /** The files do not overlap, so they enter the last level, where no compaction merges them. */
  private static void writeTableFiles(Path directory) throws IOException {
    var rows = new MemoryStore();
    try (var resources = new RocksResources(MEMORY_BYTES);
        var store = RocksStore.open(directory, resources)) {
      for (int index = 0; index < FILE_COUNT; index++) {
        byte[] key = Longs.toByteArray(index);
        rows.write(new WriteBatch().addPut(Table.DATA, key, ByteString.EMPTY));
        try (View view = rows.openPrefixView()) {
          assertThat(store.ingestFile(Table.DATA, view.getCursor(Table.DATA), key)).isEqualTo(key);
        }
      }
    }
  }

  static final class RowReader {
    private RowReader() {}

    /** Reads the row of each file from the store in the directory arguments[0]. */
    public static void main(String[] arguments) throws IOException {
      try (var resources = new RocksResources(MEMORY_BYTES);
          var store = RocksStore.open(Path.of(arguments[0]), resources);
          View view = store.openPrefixView()) {
        for (int index = 0; index < FILE_COUNT; index++) {
          assertThat(view.getValue(Table.DATA, Longs.toByteArray(index))).isEmpty();
        }
      }
    }
  }
}
