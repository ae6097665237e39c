package io.cedarleaf.tx.storage.mvcc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.proto.RecordKind;
import io.cedarleaf.tx.raft.proto.SnapshotMetadata;
import io.cedarleaf.tx.storage.fake.MemoryStore;
import io.cedarleaf.tx.storage.key.EncodedKey;
import io.cedarleaf.tx.storage.kv.DamageException;
import io.cedarleaf.tx.storage.kv.KeyValueStore.View;
import io.cedarleaf.tx.storage.kv.Table;
import io.cedarleaf.tx.storage.kv.WriteBatch;
import io.cedarleaf.tx.storage.shard.ValueSlice;
import io.cedarleaf.tx.testing.DetectsMutation;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RowChecksumTest extends BlobFixture {
  private static final byte[] KEY = createKey(1);

  @ParameterizedTest(name = "table={0}, valueBytes={1}")
  @CsvSource({"DATA, 0", "DATA, 8", "DATA, 300", "METADATA, 300", "FINAL_RECORDS, 18"})
  void findsEveryFlippedBitOfARow(Table table, int valueBytes) {
    store.write(new WriteBatch().addPut(table, KEY, ByteString.copyFrom(new byte[valueBytes])));
    store.flush();
    byte[] row = Bytes.concat(KEY, disk.openPrefixView().getValue(table, KEY));

    for (int bit = Integer.SIZE; bit < row.length * Byte.SIZE; bit++) {
      byte[] altered = row.clone();
      altered[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
      byte[] key = Arrays.copyOf(altered, KEY.length);
      disk.write(
          new WriteBatch().addPut(table, key, ByteString.copyFrom(altered).substring(KEY.length)));
      try (View view = store.openPrefixView()) {
        assertThatThrownBy(() -> view.getValue(table, key)).isInstanceOf(DamageException.class);
        assertThatThrownBy(() -> view.getCursor(table).seek(key))
            .isInstanceOf(DamageException.class);
      }
    }
  }

  @Test
  @DetectsMutation(
      name = "storage-batch-checksum",
      rule = "A write that was altered in its queue gets no row.")
  void storesNoWriteThatWasAlteredInItsBatch() {
    WriteBatch batch = new WriteBatchPool().acquireBatch().addPut(Table.DATA, KEY, createValue(1));
    batch.getArray()[batch.getValueOffset(0)] ^= 1;

    assertThatThrownBy(() -> store.write(batch)).hasMessageContaining("was altered in memory");

    store.write(new WriteBatch());
    assertThat(readRows()).isEmpty();
  }

  @Test
  @DetectsMutation(
      name = "storage-chunk-checksum",
      rule = "A replica installs no altered chunk of a snapshot.")
  void installsNoAlteredChunk() {
    var key = EncodedKey.encodeKey(Steps.key("p", "i"));
    ReplicaStore source = new LoopStore(new MemoryStore(), environment).openReplica(0);
    ReplicaStore target = new LoopStore(new MemoryStore(), environment).openReplica(0);
    source.putValue(key, 5, ValueSlice.copyOf(createValue(1)), RecordKind.ABSENT, 0);
    var chunks = new ArrayList<ByteString>();
    source.openExport().readChunk(1 << 20, chunks::add);
    environment.runUntilIdle();

    for (int offset = chunks.getFirst().size() - 1; offset >= 0; offset--) {
      byte[] altered = chunks.getFirst().toByteArray();
      altered[offset] ^= 1;
      assertThat(target.installChunk(ByteString.copyFrom(altered)))
          .as("offset=%d", offset)
          .isFalse();
    }
    assertThat(target.installChunk(chunks.getFirst())).isTrue();
  }

  @Test
  void readsACheckpointBeforeItsStoreIsOpened() throws IOException {
    var rows = new MemoryStore();
    var loopStore = new LoopStore(rows, environment);
    SnapshotMetadata checkpoint = SnapshotMetadata.newBuilder().setIndex(7).build();
    loopStore.openReplica(0).writeCheckpoint(checkpoint);
    loopStore.flush(() -> {});
    environment.runUntilIdle();

    assertThat(LoopStore.readCheckpoint(rows, 0)).isEqualTo(checkpoint);
  }
}
