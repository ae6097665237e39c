package io.cedarleaf.tx.storage.index;

import io.cedarleaf.tx.api.TransactionIds;
import io.cedarleaf.tx.api.Versions;
import io.cedarleaf.tx.api.proto.Key;
import io.cedarleaf.tx.api.proto.KeyRecord;
import io.cedarleaf.tx.api.proto.RecordKind;
import io.cedarleaf.tx.storage.CursorScope;
import io.cedarleaf.tx.storage.ValueSlice;

/** A reused view of a key's newest write at or below a snapshot. */
public final class CachedRow {
  final ValueSlice value = new ValueSlice();
  RecordKind kind = RecordKind.ABSENT;
  long timestamp;
  long total;
  long idHigh;
  long idLow;
  int stepIndex;
  boolean hasOlderEntry;

  CachedRow() {}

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

  public boolean hasOlderEntry() {
    return hasOlderEntry;
  }

  /** Returns what a read of key at snapshot, with an entry limit of 1, returns. */
  public KeyRecord toRecord(Key key, long snapshot) {
    var record = KeyRecord.newBuilder().setKey(key).setKind(kind);
    if (kind == RecordKind.ABSENT) {
      return record.setVersion(Versions.ofAbsentSince(snapshot)).build();
    }
    if (kind == RecordKind.VALUE) {
      record.setValue(value.toByteString());
    } else if (kind == RecordKind.COUNTER) {
      record.setCounter(total);
    } else {
      record
          .addEntriesBuilder()
          .setValue(value.toByteString())
          .setCommitTimestamp(timestamp)
          .setTransactionId(TransactionIds.createId(idHigh, idLow))
          .setStepIndex(stepIndex);
      if (hasOlderEntry) {
        record.setCursor(
            CursorScope.ofLog(key).encodeLogCursor(snapshot, timestamp, idHigh, idLow, stepIndex));
      }
    }
    return record.setVersion(Versions.ofTimestamp(timestamp)).build();
  }
}
