package io.cedarleaf.tx.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import io.cedarleaf.tx.storage.fake.MemoryStore;
import io.cedarleaf.tx.storage.kv.KeyValueStore.Cursor;
import io.cedarleaf.tx.storage.kv.KeyValueStore.View;
import io.cedarleaf.tx.storage.kv.RowFormat;
import io.cedarleaf.tx.storage.kv.Table;
import io.cedarleaf.tx.storage.kv.WriteBatch;
import java.util.Arrays;
import java.util.Random;
import java.util.function.BiFunction;

/** Alters flushed rows of shard 0. */
final class StoredRows {
  private StoredRows() {}

  /** Makes one row unreadable. rowIndex counts the rows of all tables. */
  static void damageRow(SimulatedNode node, int rowIndex) {
    var rowSelector =
        new Random(0) {
          @Override
          public int nextInt(int bound) {
            return rowIndex;
          }
        };
    assertThat(node.getDisk().getStore(0).damageRow(0, rowSelector)).isTrue();
  }

  /** Restarts node with another value and a matching checksum in one row, as after a bug. */
  static void overwriteRow(SimulatedNode node, int rowIndex, String value) {
    changeRow(
        node,
        rowIndex,
        (key, _) -> {
          byte[] stored =
              RowFormat.encodeRow(Table.DATA, key, value.getBytes(UTF_8), /* isReference= */ false);
          return new WriteBatch().addPut(Table.DATA, key, ByteString.copyFrom(stored));
        });
  }

  /** Restarts node with another value under the old checksum, as after a memory error. */
  static void alterRow(SimulatedNode node, int rowIndex, String value) {
    changeRow(
        node,
        rowIndex,
        (key, stored) -> {
          ByteString trailer = stored.substring(stored.size() - RowFormat.TRAILER_BYTES);
          return new WriteBatch()
              .addPut(Table.DATA, key, ByteString.copyFromUtf8(value).concat(trailer));
        });
  }

  /** Restarts node without one row. */
  static void removeRow(SimulatedNode node, int rowIndex) {
    changeRow(node, rowIndex, (key, _) -> new WriteBatch().addDelete(Table.DATA, key));
  }

  /** Gives the blob references of the running node the form that a conversion leaves. */
  static void removeContentHashes(SimulatedNode node) {
    MemoryStore store = node.getDisk().getStore(0);
    var batch = new WriteBatch();
    try (View view = store.openSnapshot(Ints.toByteArray(1))) {
      Cursor cursor = view.getCursor(Table.DATA);
      for (byte[] key = cursor.seek(Ints.toByteArray(0)); key != null; key = cursor.next()) {
        byte[] stored = cursor.getValue();
        int payloadLength = stored.length - RowFormat.TRAILER_BYTES;
        if (RowFormat.isReference(stored, payloadLength)) {
          byte[] payload = Arrays.copyOf(stored, payloadLength);
          Arrays.fill(payload, payloadLength - Long.BYTES, payloadLength, (byte) 0);
          byte[] row = RowFormat.encodeRow(Table.DATA, key, payload, /* isReference= */ true);
          batch.addPut(Table.DATA, key, ByteString.copyFrom(row));
        }
      }
    }
    assertThat(batch.getSizeBytes()).as("the size of the references").isPositive();
    store.write(batch);
  }

  /** change gets the key and the stored value of the data row at rowIndex. */
  private static void changeRow(
      SimulatedNode node, int rowIndex, BiFunction<byte[], ByteString, WriteBatch> change) {
    node.kill();
    NodeDisk disk = node.copyDisk();
    MemoryStore store = disk.stores().getFirst();
    try (View view = store.openSnapshot(Ints.toByteArray(1))) {
      Cursor cursor = view.getCursor(Table.DATA);
      byte[] key = cursor.seek(Ints.toByteArray(0));
      for (int index = 0; index < rowIndex; index++) {
        key = cursor.next();
      }
      store.write(change.apply(requireNonNull(key), ByteString.copyFrom(cursor.getValue())));
    }
    store.flush();
    node.replaceDisk(disk);
    node.start();
  }
}
