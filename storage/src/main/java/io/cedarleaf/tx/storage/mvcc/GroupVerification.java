package io.cedarleaf.tx.storage.mvcc;

import io.cedarleaf.tx.storage.kv.KeyValueStore.Cursor;
import io.cedarleaf.tx.storage.kv.KeyValueStore.View;
import io.cedarleaf.tx.storage.kv.LostValueException;
import io.cedarleaf.tx.storage.kv.Table;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;

/** Reads the rows that a {@link GroupExport} would, with a new snapshot for each step. */
final class GroupVerification implements ReplicaStore.Verification {
  private final GroupKeys keys;
  private final AsyncStore store;

  // Used by background tasks, one at a time.
  private final Queue<Table> remainingTables = new ArrayDeque<>(List.of(Table.values()));
  private byte[] nextKey;

  GroupVerification(GroupKeys keys, AsyncStore store) {
    this.keys = keys;
    this.store = store;
    nextKey = keys.createStart();
  }

  @Override
  public void verifyRows(int maxBytes, Consumer<Long> callback) {
    store.loadOrdered(keys.createEnd(), view -> readRows(view, maxBytes), callback);
  }

  private long readRows(View view, int maxBytes) {
    long sizeBytes = 0;
    for (; !remainingTables.isEmpty(); remainingTables.remove()) {
      Cursor cursor = view.getCursor(remainingTables.element());
      for (byte[] key = cursor.seek(nextKey); key != null; key = cursor.next()) {
        if (sizeBytes > maxBytes) {
          nextKey = key;
          return sizeBytes;
        }
        sizeBytes += key.length + readValueLength(cursor) + GroupExport.ROW_OVERHEAD_BYTES;
      }
      nextKey = keys.createStart();
    }
    return sizeBytes;
  }

  private static int readValueLength(Cursor cursor) {
    try {
      return cursor.getValue().length;
    } catch (LostValueException _) {
      return 0;
    }
  }
}
