package io.cedarleaf.tx.storage.mvcc;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cedarleaf.tx.storage.kv.BufferedStore;
import io.cedarleaf.tx.storage.kv.KeyValueStore;
import io.cedarleaf.tx.storage.kv.RocksResources;
import io.cedarleaf.tx.storage.kv.RocksStore;
import io.cedarleaf.tx.storage.kv.Table;
import io.cedarleaf.tx.storage.kv.WriteBatch;
import io.cedarleaf.tx.testing.DetectsMutation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(40)
class RocksErasureTest {
  private static final Duration ERASURE_TIMEOUT = Duration.ofSeconds(20);
  private static final String MARKER = "Zq7vKp2Xw9LmT4eH";

  @TempDir Path directory;

  private final RocksResources resources = new RocksResources(16 << 20, Duration.ofSeconds(1));
  private final byte[] key = ("\0".repeat(Table.PREFIX_BYTES) + MARKER).getBytes(ISO_8859_1);
  private KeyValueStore store;

  @BeforeEach
  void storeKey() throws IOException {
    store = new BufferedStore(RocksStore.open(directory, resources), Runnable::run, () -> {});
    writeToAllTables(table -> new WriteBatch().addPut(table, key, ByteString.EMPTY));
    assertThat(hasMarkedFile("*.sst")).isTrue();
    assertThat(hasMarkedFile("MANIFEST-*")).isTrue();
  }

  @AfterEach
  void closeStore() {
    store.close();
    resources.close();
  }

  /** A range deletion is how a replica is removed. */
  @ParameterizedTest(name = "deletesRange={0}")
  @ValueSource(booleans = {false, true})
  @DetectsMutation(
      name = "erasure-table-age",
      rule = "A table file is compacted once it has the maximum age.")
  void ageErasesDeletedKeyFromTheLastLevel(boolean deletesRange) throws Throwable {
    // Twice the file count at which level 0 is compacted.
    for (int count = 0; count < 24; count++) {
      forceFlush();
    }
    writeToAllTables(
        table ->
            deletesRange
                ? new WriteBatch().addRangeDeletion(table, new byte[4], new byte[] {0, 0, 0, 1})
                : new WriteBatch().addDelete(table, key));

    waitForErasure("*.sst", () -> Thread.sleep(50));
  }

  @Test
  @DetectsMutation(name = "erasure-manifest", rule = "Each flush starts a new manifest.")
  void forcedFlushesEraseDeletedKeyFromLevel0AndTheManifest() throws Throwable {
    writeToAllTables(table -> new WriteBatch().addDelete(table, key));

    waitForErasure("*", this::forceFlush);
  }

  private void waitForErasure(String glob, Executable step) throws Throwable {
    long deadlineNanos = System.nanoTime() + ERASURE_TIMEOUT.toNanos();
    while (hasMarkedFile(glob)) {
      assertThat(deadlineNanos - System.nanoTime()).as("time left to erase %s", glob).isPositive();
      step.execute();
    }
  }

  private void writeToAllTables(Function<Table, WriteBatch> createWrite) {
    Stream.of(Table.values()).map(createWrite).forEach(store::write);
    store.flush();
  }

  private void forceFlush() throws InterruptedException {
    store.write(WriteBatch.createNoOpBatch());
    store.flush();
    Thread.sleep(20);
  }

  private boolean hasMarkedFile(String glob) throws IOException {
    try (var files = Files.newDirectoryStream(directory, glob)) {
      for (Path file : files) {
        if (Files.readString(file, ISO_8859_1).contains(MARKER)) {
          return true;
        }
      }
      return false;
    } catch (NoSuchFileException compactedMeanwhile) {
      return hasMarkedFile(glob);
    }
  }
}
