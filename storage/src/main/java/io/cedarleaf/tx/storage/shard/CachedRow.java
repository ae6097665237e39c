package io.cedarleaf.tx.storage.shard;

import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.proto.RecordKind;
import io.cedarleaf.tx.storage.key.CursorScope;
import io.cedarleaf.tx.storage.key.EncodedKey;

/** A reused view of a key's newest write at or below a snapshot. */
public final class CachedRow {
  public final ValueSlice value = new ValueSlice();
  public RecordKind kind = RecordKind.ABSENT;
  public long timestamp;
  public long total;
  public long idHigh;
  public long idLow;
  public int stepIndex;
  public boolean hasOlderEntry;

  public CachedRow() {}

  public RecordKind getKind() {
    return kind;
  }

  /** Returns the record's version. For ABSENT, it is that of the deletion, or 0. */
  public long getTimestamp() {
    return timestamp;
  }

  /** For COUNTER. */
  public long getTotal() {
    return total;
  }

  /** For VALUE, the value; for LOG, that of the newest entry. */
  public ValueSlice getValue() {
    return value;
  }

  /** For LOG, like the getters below. */
  public long getIdHigh() {
    return idHigh;
  }

  public long getIdLow() {
    return idLow;
  }

  public int getStepIndex() {
    return stepIndex;
  }

  /** Returns the cursor for the older entries of key at snapshot, which is empty if it has none. */
  public ByteString encodeCursor(EncodedKey key, long snapshot) {
    return hasOlderEntry
        ? CursorScope.ofLog(key).encodeLogCursor(snapshot, timestamp, idHigh, idLow, stepIndex)
        : ByteString.EMPTY;
  }
}
