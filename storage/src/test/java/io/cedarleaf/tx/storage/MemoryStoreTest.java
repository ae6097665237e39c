package io.cedarleaf.tx.storage;

import static io.cedarleaf.tx.storage.EncodedKey.encodeKey;
import static org.assertj.core.api.Assertions.assertThat;

import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.storage.kv.KeyValueStore;
import io.cedarleaf.tx.storage.kv.MemoryStore;
import java.util.ArrayList;
import org.junit.jupiter.api.Test;

class MemoryStoreTest extends StoreContractTest {
  private final MemoryStore disk = new MemoryStore();

  @Override
  KeyValueStore openAfterCrash() {
    disk.crash(random);
    return disk;
  }

  @Test
  void treatsFailedWriteAsFatal() {
    var environment = new TestEnvironment(random);
    var loopStore = new LoopStore(disk, environment);
    ReplicaStore store = loopStore.openReplica(0);
    var results = new ArrayList<Object>();
    disk.setFull(true);
    store.foldCounter(encodeKey(Steps.key("p", "")), 1, 1);
    loopStore.flush(() -> results.add("flushed"));
    environment.runUntilIdle();
    disk.setFull(false);
    store.foldCounter(encodeKey(Steps.key("p", "")), 2, 2);
    store.loadHead(encodeKey(Steps.key("p", "")), results::add);
    loopStore.flush(() -> results.add("flushed"));
    environment.runUntilIdle();
    assertThat(results).isEmpty();
    assertThat(environment.getFatalErrors()).hasSize(1);
    assertThat(loopStore.getBacklogBytes()).isPositive();
  }
}
