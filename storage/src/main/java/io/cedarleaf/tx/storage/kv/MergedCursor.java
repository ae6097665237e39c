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

  /** That of the last seek. A snapshot has none, since its readers pass each row only once. */
  private byte @Nullable [] bound;

  private long markerCount;

  /** older must itself end at endKey, or if that is null, at the bound of each seek. */
  MergedCursor(WriteBuffer.Cursor newer, Cursor older, byte @Nullable [] endKey) {
    this.newer = newer;
    this.older = older;
    this.endKey = endKey;
  }

  @Override
  public byte @Nullable [] seek(byte[] key) {
    return seek(key, null);
  }

  @Override
  public byte @Nullable [] seek(byte[] key, byte @Nullable [] seekEndKey) {
    isBackward = false;
    bound = endKey == null ? seekEndKey : null;
    newerKey = newer.seek(key);
    olderKey = older.seek(key, bound);
    return selectRow();
  }

  @Override
  public byte @Nullable [] next() {
    return advance();
  }

  @Override
  public byte @Nullable [] seekBefore(byte[] key) {
    return seekBefore(key, null);
  }

  @Override
  public byte @Nullable [] seekBefore(byte[] key, byte @Nullable [] startKey) {
    isBackward = true;
    bound = endKey == null ? startKey : null;
    newerKey = newer.seekBefore(key);
    olderKey = older.seekBefore(key, bound);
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

  @Override
  public long getMarkerCount() {
    return markerCount + older.getMarkerCount();
  }

  private boolean isInBounds(byte[] key) {
    return (endKey == null || Arrays.compareUnsigned(key, endKey) < 0)
        && (bound == null || (Arrays.compareUnsigned(key, bound) >= 0) == isBackward);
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
    while (newerKey != null && isInBounds(newerKey)) {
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
      markerCount++;
      advanceNewer();
    }
    return olderKey;
  }
}
