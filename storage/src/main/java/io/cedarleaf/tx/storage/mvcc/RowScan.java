package io.cedarleaf.tx.storage.mvcc;

import io.cedarleaf.tx.storage.kv.KeyValueStore.Cursor;
import io.cedarleaf.tx.storage.kv.KeyValueStore.View;
import io.cedarleaf.tx.storage.kv.Table;
import java.io.IOException;

/** Visits the rows of a group table by table, in steps that may each read another snapshot. */
final class RowScan {
  private static final int ROW_OVERHEAD_BYTES = 16;

  /** Returns the bytes that it has read of the row at cursor, besides the key. */
  interface Visitor {
    int visitRow(Table table, byte[] key, Cursor cursor) throws IOException;
  }

  private final GroupKeys keys;
  private int tableId;
  private byte[] nextKey;

  RowScan(GroupKeys keys) {
    this(keys, /* tableId= */ 0, keys.createStart());
  }

  RowScan(GroupKeys keys, int tableId, byte[] firstKey) {
    this.keys = keys;
    this.tableId = tableId;
    this.nextKey = firstKey;
  }

  boolean isFinished() {
    return tableId == Table.values().length;
  }

  /** Visits the next rows, until they have sizeBytes. snapshot must end with the group. */
  void visitRows(View snapshot, long sizeBytes, Visitor visitor) throws IOException {
    long remainingBytes = sizeBytes;
    while (remainingBytes > 0 && !isFinished()) {
      Table table = Table.ofId(tableId);
      Cursor cursor = snapshot.getCursor(table);
      byte[] key = cursor.seek(nextKey);
      for (; key != null && remainingBytes > 0; key = cursor.next()) {
        remainingBytes -= ROW_OVERHEAD_BYTES + key.length + visitor.visitRow(table, key, cursor);
      }
      tableId += key == null ? 1 : 0;
      nextKey = key == null ? keys.createStart() : key;
    }
  }
}
