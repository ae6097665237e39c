package io.cedarleaf.tx.storage.mvcc;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.UnixOperatingSystemMXBean;
import io.cedarleaf.tx.storage.blob.BlobStore;
import io.cedarleaf.tx.storage.file.DiskDirectory;
import io.cedarleaf.tx.storage.kv.BlobOptions;
import io.cedarleaf.tx.storage.kv.KeyValueStore;
import io.cedarleaf.tx.storage.runtime.BackgroundTasks;
import io.cedarleaf.tx.testing.DetectsMutation;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Real blob files, of which only a few may stay open. */
class BlobDescriptorTest extends BlobFixture {
  private static final int MAX_OPEN_FILE_COUNT = 2;
  private static final int FILE_COUNT = 60;

  @ParameterizedTest(name = "usesLog={0}")
  @ValueSource(booleans = {false, true})
  @DetectsMutation(
      name = "storage-blob-descriptors",
      rule = "Only the newest blob files keep their descriptors.")
  void readsAndCollectsFilesWithoutDescriptors(boolean usesLog, @TempDir Path path)
      throws IOException {
    KeyValueStore rows = createRows(path.resolve("store"));
    long maxDescriptorCount = countDescriptors() + FILE_COUNT / 2;
    store = new BlobStore(rows, new BackgroundTasks(environment));
    if (usesLog) {
      attachLog(new DiskDirectory(path.resolve("log")));
    }
    for (int count = 1; count <= FILE_COUNT; count++) {
      fillRows(/* rowCount= */ 7 * count);
    }
    assertThat(countDescriptors()).isLessThan(maxDescriptorCount);
    assertThat(readRows()).isEqualTo(liveRows);

    var secondStore = new BlobStore(rows, new BackgroundTasks(environment));
    assertThat(countDescriptors()).isLessThan(maxDescriptorCount);
    secondStore.close();

    // Merges the small files.
    collectUntilIdle();
    assertThat(rows.getBlobOptions().directory().listFiles()).hasSizeLessThan(FILE_COUNT);
    assertThat(readRows()).isEqualTo(liveRows);
    store.close();
    if (usesLog) {
      log.close();
    }
  }

  private KeyValueStore createRows(Path path) throws IOException {
    int minBlobBytes = disk.getBlobOptions().minBlobBytes();
    var options =
        new BlobOptions(new DiskDirectory(path), minBlobBytes, 1 << 20, MAX_OPEN_FILE_COUNT);
    return (KeyValueStore)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {KeyValueStore.class},
            (_, method, arguments) ->
                method.getName().equals("getBlobOptions")
                    ? options
                    : method.invoke(disk, arguments));
  }

  private static long countDescriptors() {
    return ((UnixOperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean())
        .getOpenFileDescriptorCount();
  }
}
