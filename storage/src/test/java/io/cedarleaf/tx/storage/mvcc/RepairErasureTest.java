package io.cedarleaf.tx.storage.mvcc;

import static com.google.common.io.Files.fileTraverser;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Streams;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.cedarleaf.tx.storage.kv.RepairableStore;
import io.cedarleaf.tx.storage.kv.RocksResources;
import io.cedarleaf.tx.storage.kv.Table;
import io.cedarleaf.tx.storage.kv.WriteBatch;
import io.cedarleaf.tx.testing.DetectsMutation;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The temporary file of an ingestion holds rows that no compaction would erase. */
class RepairErasureTest {
  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({"false, copy.tmp", "true, copy.tmp", "true, rows-1/copy.tmp"})
  @DetectsMutation(
      name = "erasure-ingested-file",
      rule = "A start deletes the file of an interrupted ingestion.")
  void startDeletesTheFileOfAnInterruptedIngestion(boolean repaired, String name)
      throws IOException {
    try (var resources = new RocksResources(16 << 20)) {
      try (var store = new RepairableStore(directory, resources, List.of(0))) {
        store.write(new WriteBatch().addPut(Table.DATA, Longs.toByteArray(1), ByteString.EMPTY));
        store.flush();
        if (repaired) {
          store.repairFiles();
        }
      }
      assertThat(listFileNames()).doesNotContain("copy.tmp");
      Files.writeString(directory.resolve(name), "deleted value");

      new RepairableStore(directory, resources, List.of(0)).close();

      assertThat(listFileNames()).contains("CURRENT").doesNotContain("copy.tmp");
    }
  }

  /** RocksDB renames a file before it frees it in steps, and only its next open resumes that. */
  @Test
  void repairDeletesTheFilesThatRocksDbHadYetToFree() throws IOException {
    try (var resources = new RocksResources(16 << 20);
        var store = new RepairableStore(directory, resources, List.of(0))) {
      Files.writeString(directory.resolve("000099.sst.trash"), "deleted value");
      store.repairFiles();
    }

    assertThat(listFileNames()).contains("rows-1").doesNotContain("000099.sst.trash");
  }

  private List<String> listFileNames() {
    return Streams.stream(fileTraverser().breadthFirst(directory.toFile()))
        .map(File::getName)
        .toList();
  }
}
