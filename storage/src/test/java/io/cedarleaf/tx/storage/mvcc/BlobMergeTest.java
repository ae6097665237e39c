package io.cedarleaf.tx.storage.mvcc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.cedarleaf.tx.storage.blob.BlobStore;
import io.cedarleaf.tx.storage.file.FileCheck;
import io.cedarleaf.tx.storage.kv.RocksResources;
import io.cedarleaf.tx.storage.kv.RocksStore;
import io.cedarleaf.tx.storage.kv.Table;
import io.cedarleaf.tx.storage.kv.WriteBatch;
import io.cedarleaf.tx.storage.runtime.BackgroundTasks;
import io.cedarleaf.tx.storage.runtime.TestEnvironment;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Uses real files, because MemoryDirectory permits the deletion of a missing file. */
class BlobMergeTest {
  /** One more than the collector leaves unmerged. */
  private static final int SMALL_FILE_COUNT = 17;

  private static final long STEP_NANOS = 1_000_000_000;

  @TempDir Path directory;

  @Test
  void deletesASmallFileOnceIfTheScrubberReportsItDuringAMerge() throws IOException {
    var tasks = new BackgroundTasks(new TestEnvironment(new Random(1)));
    try (var resources = new RocksResources(16 << 20);
        var store = new BlobStore(RocksStore.open(directory, resources), tasks)) {
      for (int row = 1; row <= SMALL_FILE_COUNT; row++) {
        ByteString value = ByteString.copyFrom(new byte[1_000]);
        store.write(new WriteBatch().addPut(Table.DATA, Longs.toByteArray(row), value));
        store.flush();
      }
      FileCheck blobFileCheck = store.listFileChecks(() -> {}).reversed().get(1);
      long nowNanos = 0;
      while (store.getRetirementCount() == 0) {
        store.getCollector().runStep(nowNanos += STEP_NANOS);
      }

      // The scrubber makes this call when it has found damage in the file.
      assertThat(blobFileCheck.repair().getAsBoolean()).isTrue();
      while (store.getCollector().runStep(nowNanos += STEP_NANOS).isPresent()) {}

      assertThatCode(store::flush).doesNotThrowAnyException();
    }
  }
}
