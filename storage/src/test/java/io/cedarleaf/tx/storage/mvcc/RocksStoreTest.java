package io.cedarleaf.tx.storage.mvcc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.cedarleaf.tx.storage.kv.KeyValueStore;
import io.cedarleaf.tx.storage.kv.RocksResources;
import io.cedarleaf.tx.storage.kv.RocksStore;
import io.cedarleaf.tx.storage.kv.Table;
import io.cedarleaf.tx.storage.kv.WriteBatch;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RocksStoreTest extends StoreContractTest {
  private static final RocksResources RESOURCES = new RocksResources(64 << 20);

  @TempDir Path directory;

  @AfterAll
  static void closeResources() {
    RESOURCES.close();
  }

  /** Closing does not flush, so it loses what a crash would. */
  @Override
  KeyValueStore openAfterCrash() throws IOException {
    return RocksStore.open(directory, RESOURCES);
  }

  /** Each flush creates a manifest, even while a compaction has taken nearly all free space. */
  @Test
  void preallocatesNoSpaceForTheManifest(@TempDir Path otherDirectory) throws Exception {
    try (var _ = RocksStore.open(otherDirectory, RESOURCES)) {
      Process process =
          new ProcessBuilder("sh", "-c", "du -k MANIFEST-*")
              .directory(otherDirectory.toFile())
              .start();
      assertThat(process.waitFor()).isZero();
      assertThat(process.inputReader().readAllLines())
          .isNotEmpty()
          .allMatch(line -> line.matches("[0-9]{1,2}\\s.*"));
    }
  }

  @Test
  void refusesOtherFormatVersion(@TempDir Path otherDirectory) throws IOException {
    try (var store = RocksStore.open(otherDirectory, RESOURCES)) {
      byte[] versionKey = {-1, -1, -1, -1, 0, 0, 0, 0};
      ByteString version = ByteString.fromHex("00000063");
      store.write(new WriteBatch().addPut(Table.METADATA, versionKey, version));
      store.flush();
    }
    assertThatThrownBy(() -> RocksStore.open(otherDirectory, RESOURCES))
        .hasMessageContaining("format version is 99; expected 8");
  }
}
