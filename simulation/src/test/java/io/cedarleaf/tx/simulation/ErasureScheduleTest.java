package io.cedarleaf.tx.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.cedarleaf.tx.storage.fake.MemoryStore;
import io.cedarleaf.tx.storage.kv.KeyValueStore.View;
import io.cedarleaf.tx.storage.kv.Table;
import io.cedarleaf.tx.storage.kv.WriteBatch;
import io.cedarleaf.tx.testing.DetectsMutation;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class ErasureScheduleTest extends ScriptedTest {
  /** No group has this key. Each forced flush deletes it, so that its file spans all others. */
  private static final byte[] LAST_KEY = Longs.toByteArray(Long.MAX_VALUE);

  @Test
  @DetectsMutation(
      name = "erasure-after-restart",
      rule = "The first erasure pass follows soon after a start.")
  void forcesAFlushInEachRunThatIsShorterThanTheErasureInterval() {
    startCluster(3, 1);
    SimulatedNode node = cluster.getNode(0);
    for (int startCount = 0; startCount < 2; startCount++) {
      node.kill();
      MemoryStore store = node.getDisk().getStore(0);
      store.write(new WriteBatch().addPut(Table.FINAL_RECORDS, LAST_KEY, ByteString.EMPTY));
      store.flush();

      node.start();
      cluster.runFor(Duration.ofSeconds(70));

      try (View view = store.openPrefixView()) {
        assertThat(view.getValue(Table.FINAL_RECORDS, LAST_KEY)).isNull();
      }
    }
  }
}
