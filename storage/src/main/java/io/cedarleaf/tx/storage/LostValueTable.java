package io.cedarleaf.tx.storage;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.protobuf.UnsafeByteOperations.unsafeWrap;

import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.proto.Key;
import io.cedarleaf.tx.storage.AsyncStore.Query;
import io.cedarleaf.tx.storage.kv.DamageException;
import io.cedarleaf.tx.storage.kv.KeyValueStore.Cursor;
import io.cedarleaf.tx.storage.kv.KeyValueStore.View;
import io.cedarleaf.tx.storage.kv.Table;
import io.cedarleaf.tx.storage.proto.RowChunk;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * The lost values of one replica: data rows whose damaged blob was given up. Such a row keeps the
 * value's length and checksum, so it has the digest of an intact one, and verifies a peer's copy.
 */
public final class LostValueTable {
  private static final int PAGE_BYTES = 256 << 10;
  private static final int MAX_PAGE_ROW_COUNT = 256;

  /** The readable values among some requested rows, which it covers up to lastRowKey. */
  public record ValuePage(ByteString chunk, ByteString lastRowKey) {}

  /** Runs a range load, and drops its callback if the group's rows are deleted meanwhile. */
  interface Loader {
    <T> void loadRange(Query<T> query, Consumer<T> callback);
  }

  private final GroupKeys groupKeys;
  private final AsyncStore store;
  private final Loader loader;
  private List<Key> keys = List.of();
  private long loadCount;
  private boolean hasRestoredValues;

  LostValueTable(GroupKeys groupKeys, AsyncStore store, Loader loader) {
    this.groupKeys = groupKeys;
    this.store = store;
    this.loader = loader;
  }

  /** Returns the first keys, up to 16, that were not overwritten or deleted since their loss. */
  public List<Key> getKeys() {
    return keys;
  }

  /** Reads every blob of the group, and durably turns each damaged one into a lost value. */
  public void discardDamagedValues(Runnable callback) {
    changeRows(
        () ->
            store.getBlobs().discardDamagedBlobs(groupKeys.group(), groupKeys::createLostValueKey),
        () -> store.flush(callback));
  }

  /** Loads the next keys of lost rows after previousRowKey. An empty list ends. */
  public void loadRowKeys(ByteString previousRowKey, Consumer<List<ByteString>> callback) {
    loader.loadRange(view -> readRowKeys(view, previousRowKey), callback);
  }

  /**
   * Reads a peer's lost rows, of which there must be at least one. Works on a damaged store too.
   */
  public void loadIntactValues(List<ByteString> rowKeys, Consumer<ValuePage> callback) {
    loader.loadRange(view -> readIntactValues(view, rowKeys), callback);
  }

  /** Stores each value of a peer's chunk whose row is lost here, and has the same checksum. */
  public void restoreValues(ByteString chunk, Runnable callback) {
    List<RowChunk.Row> rows = GroupExport.parseChunk(groupKeys.group(), chunk);
    hasRestoredValues |= !rows.isEmpty();
    changeRows(
        () ->
            rows.forEach(
                row -> store.getBlobs().restoreBlob(checkRowKey(row.getKey()), row.getValue())),
        callback);
  }

  /** Runs callback once the values restored so far are durable. No log entry could replay them. */
  public void flushRestoredValues(Runnable callback) {
    if (hasRestoredValues) {
      store.flush(callback);
    } else {
      callback.run();
    }
  }

  /** Follows the write of a value or a tombstone. */
  void reportOverwrite(EncodedKey key) {
    if (!keys.isEmpty() && keys.contains(key.decodeKey())) {
      loadKeys(() -> {});
    }
  }

  /** Loads may finish in any order, and only the newest one counts. */
  void loadKeys(Runnable callback) {
    long loadNumber = ++loadCount;
    loader.loadRange(
        view -> LostValueIndex.readIndex(groupKeys, view),
        index -> {
          if (loadNumber == loadCount) {
            applyIndex(index);
          }
          callback.run();
        });
  }

  void applyIndex(LostValueIndex index) {
    keys = index.keys();
    index.obsoleteRows().forEach(row -> store.openWrites().addDelete(Table.METADATA, row));
  }

  /** change runs on a background thread. */
  private void changeRows(Runnable change, Runnable callback) {
    loader.loadRange(
        _ -> {
          change.run();
          return true;
        },
        _ -> loadKeys(callback));
  }

  private List<ByteString> readRowKeys(View view, ByteString previousRowKey) {
    var rowKeys = new ArrayList<ByteString>();
    Cursor cursor = view.getCursor(Table.METADATA);
    byte[] lowerBound = previousRowKey.concat(unsafeWrap(new byte[1])).toByteArray();
    byte[] key = cursor.seek(groupKeys.createLostValueKey(lowerBound));
    for (int sizeBytes = 0;
        key != null && sizeBytes < PAGE_BYTES && rowKeys.size() < MAX_PAGE_ROW_COUNT;
        key = cursor.next()) {
      rowKeys.add(unsafeWrap(GroupKeys.decodeLostValueKey(key)));
      sizeBytes += key.length;
    }
    return rowKeys;
  }

  private ValuePage readIntactValues(View view, List<ByteString> rowKeys) {
    RowChunk.Builder chunk = GroupExport.createChunk();
    int rowCount = 0;
    for (int sizeBytes = 0; rowCount < rowKeys.size() && sizeBytes < PAGE_BYTES; rowCount++) {
      ByteString rowKey = rowKeys.get(rowCount);
      try {
        byte[] value = view.getValue(Table.DATA, checkRowKey(rowKey));
        if (value != null) {
          chunk.addRows(RowChunk.Row.newBuilder().setKey(rowKey).setValue(unsafeWrap(value)));
          sizeBytes += value.length;
        }
      } catch (DamageException damage) {
        // This replica has no copy either.
      }
    }
    return new ValuePage(chunk.build().toByteString(), rowKeys.get(rowCount - 1));
  }

  private byte[] checkRowKey(ByteString rowKey) {
    byte[] key = rowKey.toByteArray();
    checkArgument(
        Ints.fromByteArray(key) == groupKeys.group(), "row is outside group=%s", groupKeys.group());
    return key;
  }
}
