package io.cedarleaf.tx.storage.mvcc;

import io.cedarleaf.tx.api.TransactionIds;
import io.cedarleaf.tx.api.Versions;
import io.cedarleaf.tx.api.proto.Key;
import io.cedarleaf.tx.api.proto.KeyRecord;
import io.cedarleaf.tx.api.proto.RecordKind;
import io.cedarleaf.tx.storage.key.EncodedKey;
import io.cedarleaf.tx.storage.shard.CachedRow;

final class CachedRows {
  private CachedRows() {}

  /** Returns what a read of key at snapshot, with an entry limit of 1, returns. */
  static KeyRecord toRecord(CachedRow row, Key key, long snapshot) {
    var record = KeyRecord.newBuilder().setKey(key).setKind(row.getKind());
    if (row.getKind() == RecordKind.ABSENT) {
      return record.setVersion(Versions.ofAbsentSince(snapshot)).build();
    }
    if (row.getKind() == RecordKind.VALUE) {
      record.setValue(row.getValue().toByteString());
    } else if (row.getKind() == RecordKind.COUNTER) {
      record.setCounter(row.getTotal());
    } else {
      record
          .addEntriesBuilder()
          .setValue(row.getValue().toByteString())
          .setCommitTimestamp(row.getTimestamp())
          .setTransactionId(TransactionIds.createId(row.getIdHigh(), row.getIdLow()))
          .setStepIndex(row.getStepIndex());
      record.setCursor(row.encodeCursor(EncodedKey.encodeKey(key), snapshot));
    }
    return record.setVersion(Versions.ofTimestamp(row.getTimestamp())).build();
  }
}
