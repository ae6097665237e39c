package io.cedarleaf.tx.storage.kv;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WriteBufferMemoryTest {
  private static final int CHUNK_BYTES = 4 << 20;

  private final RocksResources resources = new RocksResources(192 << 20);
  private BufferedStore store;
  private long nextKey;

  @BeforeEach
  void openStore(@TempDir Path directory) throws IOException {
    store = new BufferedStore(RocksStore.open(directory, resources), Runnable::run, () -> {});
    var _ = store.getIoBudget().suspendPacing();
  }

  @AfterEach
  void closeStore() {
    store.close();
    resources.close();
  }

  @Test
  void staysWithinItsLimitWhenSmallAndLargeRowsAlternate() {
    long limitBytes = store.getWriteBufferBytes();
    for (int valueBytes : new int[] {1 << 20, 0, 1 << 20}) {
      // A row takes over 64 bytes, so this fills both buffers.
      for (long bytes = 0; bytes < 2 * limitBytes; bytes += 128 * 64 + valueBytes) {
        store.write(valueBytes == 0 ? createPuts(128, 0) : createPuts(1, valueBytes));
        assertThat(store.getCapacityBytes()).isLessThan(2 * (limitBytes * 9 / 8 + CHUNK_BYTES));
      }
    }
  }

  @Test
  void retainsNothingOfABatchAboveItsLimit() {
    store.write(createPuts(5, (int) store.getWriteBufferBytes() / 4));

    assertThat(store.getCapacityBytes()).isLessThan(1 << 20);
  }

  @Test
  void releasesTheChunkOfALargeRow() {
    for (int valueBytes : new int[] {2 * CHUNK_BYTES, 1}) {
      store.write(createPuts(1, valueBytes));
      store.flush();
    }

    assertThat(store.getCapacityBytes()).isLessThan(CHUNK_BYTES + (1 << 20));
  }

  private WriteBatch createPuts(int count, int valueBytes) {
    var batch = new WriteBatch();
    ByteString value = ByteString.copyFrom(new byte[valueBytes]);
    for (int index = 0; index < count; index++) {
      batch.addPut(Table.METADATA, Longs.toByteArray(++nextKey), value);
    }
    return batch;
  }
}
