package io.cedarleaf.tx.storage.kv;

import static java.util.Objects.requireNonNull;

import io.cedarleaf.tx.storage.kv.KeyValueStore.Cursor;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The rows of a cursor as changed by the newer writes in a buffer. */
final class MergedCursor implements Cursor {
  private final WriteBuffer.Cursor newer;
  private final Cursor older;
  private final byte @Nullable [] endKey;
  private byte @Nullable [] newerKey;
  private byte @Nullable [] olderKey;

  /** False if the current row is that of older. */
  private boolean newerSelected;

  private boolean isBackward;

  /** older must itself end at endKey, if there is one. */
  MergedCursor(WriteBuffer.Cursor newer, Cursor older, byte @Nullable [] endKey) {
    this.newer = newer;
    this.older = older;
    this.endKey = endKey;
  }

  @Override
  public byte @Nullable [] seek(byte[] key) {
    isBackward = false;
    newerKey = newer.seek(key);
    olderKey = older.seek(key);
    return selectRow();
  }

  @Override
  public byte @Nullable [] next() {
    return advance();
  }

  @Override
  public byte @Nullable [] seekBefore(byte[] key) {
    isBackward = true;
    newerKey = newer.seekBefore(key);
    olderKey = older.seekBefore(key);
    return selectRow();
  }

  @Override
  public byte @Nullable [] previous() {
    return advance();
  }

  @Override
  public byte[] getValue() {
    return newerSelected ? newer.getValue() : older.getValue();
  }

  @Override
  public int copyValue(byte[] buffer) {
    return newerSelected ? Cursor.super.copyValue(buffer) : older.copyValue(buffer);
  }

  private byte @Nullable [] advance() {
    if (newerSelected) {
      advanceNewer();
    } else {
      advanceOlder();
    }
    return selectRow();
  }

  private void advanceNewer() {
    newerKey = isBackward ? newer.seekBefore(requireNonNull(newerKey)) : newer.next();
  }

  private void advanceOlder() {
    olderKey = isBackward ? older.previous() : older.next();
  }

  private byte @Nullable [] selectRow() {
    newerSelected = false;
    while (newerKey != null && (endKey == null || Arrays.compareUnsigned(newerKey, endKey) < 0)) {
      int order =
          olderKey == null
              ? -1
              : Arrays.compareUnsigned(newerKey, olderKey) * (isBackward ? -1 : 1);
      if (order > 0) {
        break;
      }
      if (order == 0) {
        advanceOlder();
      }
      newerSelected = !newer.isDelete();
      if (newerSelected) {
        return newerKey;
      }
      advanceNewer();
    }
    return olderKey;
  }
}
