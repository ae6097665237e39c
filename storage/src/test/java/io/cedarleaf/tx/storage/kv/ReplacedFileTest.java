package io.cedarleaf.tx.storage.kv;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.cedarleaf.tx.storage.kv.KeyValueStore.View;
import io.cedarleaf.tx.testing.DetectsMutation;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReplacedFileTest {
  private static final byte[] KEY = Longs.toByteArray(1);

  /** A full node refuses writes, so no flush would end the reuse of the read's iterator. */
  @Test
  @DetectsMutation(
      name = "disk-full-idle-iterators",
      rule = "An idle iterator retains no file that a compaction has replaced.")
  void deletesTheInputsOfACompactionThatFollowsTheLastRead(@TempDir Path directory)
      throws Exception {
    try (var resources = new RocksResources(64 << 20, /* maxFileAge= */ Duration.ofSeconds(1));
        var store = RocksStore.open(directory, resources)) {
      for (int flushCount = 0; flushCount < 2; flushCount++) {
        store.write(new WriteBatch().addPut(Table.DATA, KEY, ByteString.copyFromUtf8("value")));
        store.flush();
      }
      List<Path> inputs = listTableFiles(directory);
      try (View view = store.openPrefixView()) {
        assertThat(view.getCursor(Table.DATA).seek(KEY)).isEqualTo(KEY);
      }

      for (int count = 0; count < 300 && inputs.stream().anyMatch(Files::exists); count++) {
        Thread.sleep(100);
      }

      assertThat(inputs).isNotEmpty().noneMatch(Files::exists);
    }
  }

  private static List<Path> listTableFiles(Path directory) throws Exception {
    try (Stream<Path> files = Files.list(directory)) {
      return files.filter(file -> file.toString().endsWith(".sst")).toList();
    }
  }
}
