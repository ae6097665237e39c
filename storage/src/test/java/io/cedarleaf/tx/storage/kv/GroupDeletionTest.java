package io.cedarleaf.tx.storage.kv;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.proto.Key;
import io.cedarleaf.tx.api.proto.KeyRecord;
import io.cedarleaf.tx.api.proto.ReadRequest;
import io.cedarleaf.tx.api.proto.RecordKind;
import io.cedarleaf.tx.api.proto.Response;
import io.cedarleaf.tx.raft.proto.SnapshotMetadata;
import io.cedarleaf.tx.storage.key.EncodedKey;
import io.cedarleaf.tx.storage.mvcc.LoopStore;
import io.cedarleaf.tx.storage.mvcc.ReplicaStore;
import io.cedarleaf.tx.storage.runtime.TestEnvironment;
import io.cedarleaf.tx.storage.shard.ValueSlice;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Installs a snapshot over a group whose data rows were all deleted, on a real RocksDB. */
class GroupDeletionTest {
  private static final Key DELETED_KEY = Steps.key("note/1", "");
  private static final int INLINE_VALUE_BYTES = 200;

  /** Above the base level's 4 MiB, so that the data table has a level between 0 and the last. */
  private static final int FILLER_BYTES = 12 << 20;

  @TempDir Path directory;
  private final Random random = new Random(1);
  private final TestEnvironment environment = new TestEnvironment(random);
  private final RocksResources resources =
      new RocksResources(
          16 << 20, RocksResources.DEFAULT_MAX_FILE_AGE, /* maxDiskBytes= */ 128 << 20);
  private LoopStore store;

  @BeforeEach
  void openStore() throws IOException {
    store = new LoopStore(new RepairableStore(directory, resources, List.of(0, 1)), environment);
  }

  @AfterEach
  void closeStore() {
    store.close();
    resources.close();
  }

  @Test
  void installDoesNotRestoreADeletedValue() throws InterruptedException {
    ReplicaStore replica = store.openReplica(1);
    putRandomValue(replica, DELETED_KEY, /* timestamp= */ 10);
    fillGroup(store.openReplica(0));
    replica.putTombstone(EncodedKey.encodeKey(DELETED_KEY), 20);
    replica.writeCheckpoint(createCheckpoint(1));
    replica.collectGarbage(/* horizon= */ 30, /* tombstoneHorizon= */ 30);
    environment.runUntilIdle();
    flushStore();
    assertThat(readDeletedKey(replica).getKind()).isEqualTo(RecordKind.ABSENT);

    // The snapshot of a group without keys has no data rows.
    replica.deleteAllRows();
    replica.finishInstall(createCheckpoint(2), () -> {});
    environment.runUntilIdle();

    assertThat(readDeletedKey(replica).getKind()).isEqualTo(RecordKind.ABSENT);
  }

  private void fillGroup(ReplicaStore replica) throws InterruptedException {
    for (int index = 0; index < FILLER_BYTES / INLINE_VALUE_BYTES; index++) {
      putRandomValue(replica, Steps.key("filler/" + index, ""), /* timestamp= */ 10);
      if (index % 500 == 499) {
        environment.runUntilIdle();
      }
    }
    flushStore();
    // RocksDB's compactions run on its own threads.
    Thread.sleep(2_000);
  }

  private void putRandomValue(ReplicaStore replica, Key key, long timestamp) {
    byte[] value = new byte[INLINE_VALUE_BYTES];
    random.nextBytes(value);
    replica.putValue(
        EncodedKey.encodeKey(key),
        timestamp,
        ValueSlice.copyOf(ByteString.copyFrom(value)),
        RecordKind.ABSENT,
        0);
  }

  private void flushStore() {
    store.flush(() -> {});
    environment.runUntilIdle();
  }

  private KeyRecord readDeletedKey(ReplicaStore replica) {
    var request = ReadRequest.newBuilder().addKeys(DELETED_KEY).setSnapshot(100).build();
    Response response = environment.awaitResult(callback -> replica.readRecords(request, callback));
    return response.getReadResult().getRecords(0);
  }

  private static SnapshotMetadata createCheckpoint(long index) {
    return SnapshotMetadata.newBuilder().setIndex(index).setTerm(1).build();
  }
}
