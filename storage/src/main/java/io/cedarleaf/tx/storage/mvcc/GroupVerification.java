package io.cedarleaf.tx.storage.mvcc;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import io.cedarleaf.tx.storage.kv.KeyValueStore.Cursor;
import io.cedarleaf.tx.storage.kv.KeyValueStore.View;
import io.cedarleaf.tx.storage.kv.LostValueException;
import io.cedarleaf.tx.storage.kv.Table;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;

/**
 * Reads the rows that a {@link GroupExport} would, with a new snapshot for each step.
 *
 * <p>Ordered rows may be appended ahead of the cursor faster than it reads. So it skips the key
 * ranges that it has found empty, which can hold only rows written since its start.
 */
final class GroupVerification implements ReplicaStore.Verification {
  private final GroupKeys keys;
  private final AsyncStore store;
  private final long newestIdHigh;

  // Used by background tasks, one at a time.
  private final Queue<Table> remainingTables = new ArrayDeque<>(List.of(Table.values()));
  private final List<EmptyKeyRanges> emptyRangesByTableId;
  private byte[] nextKey;
  private boolean started;

  /** newestIdHigh is the first half of the newest ID with a final record. It affects only speed. */
  GroupVerification(GroupKeys keys, AsyncStore store, long newestIdHigh) {
    this.keys = keys;
    this.store = store;
    this.newestIdHigh = newestIdHigh;
    emptyRangesByTableId = remainingTables.stream().map(_ -> new EmptyKeyRanges(keys)).toList();
    nextKey = keys.createStart();
  }

  @Override
  public void verifyRows(int maxBytes, Consumer<Long> callback) {
    store.loadOrdered(keys.createEnd(), view -> readRows(view, maxBytes), callback);
  }

  private long readRows(View view, int maxBytes) {
    if (!started) {
      started = true;
      // mutation repair-verification-timed-rows: delete statement
      addRangesAfterTimedRows(view);
    }
    long sizeBytes = 0;
    for (; !remainingTables.isEmpty(); remainingTables.remove()) {
      Cursor cursor = view.getCursor(remainingTables.element());
      EmptyKeyRanges emptyRanges = getEmptyRanges(remainingTables.element());
      for (byte[] key = cursor.seek(nextKey); key != null; ) {
        byte[] rangeEnd = emptyRanges.findEnd(key);
        if (rangeEnd != null) {
          key = cursor.seek(rangeEnd);
        } else if (sizeBytes > maxBytes) {
          emptyRanges.removeRangesBefore(key);
          // mutation repair-verification-probes: delete statement
          emptyRanges.probeRanges(cursor, key, /* prefixBytes= */ Arrays.mismatch(nextKey, key));
          nextKey = key;
          return sizeBytes;
        } else {
          sizeBytes += key.length + readValueLength(cursor) + GroupExport.ROW_OVERHEAD_BYTES;
          key = cursor.next();
        }
      }
      nextKey = keys.createStart();
    }
    return sizeBytes;
  }

  /** Every commit appends such rows, so they would multiply before the cursor reached them. */
  private void addRangesAfterTimedRows(View snapshot) {
    try (View prefixView = store.getBlobs().openPrefixView()) {
      for (byte[] prefix : keys.listTimedPrefixes()) {
        byte[] end = Bytes.concat(prefix, new byte[] {-1});
        byte[] lastKey = prefixView.getCursor(Table.METADATA).seekBefore(end);
        byte[] start = lastKey == null ? prefix : Arrays.copyOf(lastKey, lastKey.length + 1);
        getEmptyRanges(Table.METADATA).addRange(start, end);
      }
    }
    // IDs without a creation time follow the newest one.
    byte[] newestKey = Bytes.concat(keys.createStart(), Longs.toByteArray(newestIdHigh));
    getEmptyRanges(Table.FINAL_RECORDS)
        .probeRanges(snapshot.getCursor(Table.FINAL_RECORDS), newestKey, newestKey.length);
  }

  private EmptyKeyRanges getEmptyRanges(Table table) {
    // mutation repair-verification-all-rows: replace `table.getId()` with `0`
    return emptyRangesByTableId.get(table.getId());
  }

  private static int readValueLength(Cursor cursor) {
    try {
      return cursor.getValue().length;
    } catch (LostValueException _) {
      return 0;
    }
  }
}
