package io.cedarleaf.tx.storage.mvcc;

import io.cedarleaf.tx.api.proto.RecordKind;
import io.cedarleaf.tx.api.proto.TransactionId;
import io.cedarleaf.tx.storage.key.EncodedKey;
import io.cedarleaf.tx.storage.proto.Append;
import io.cedarleaf.tx.storage.proto.Mutation;
import io.cedarleaf.tx.storage.shard.ShardStore;
import io.cedarleaf.tx.storage.shard.ValueSlice;

/** Writes the rows of one transaction on one key. */
final class Mutations {
  private Mutations() {}

  static void applyMutation(ShardStore store, Mutation mutation, long timestamp, TransactionId id) {
    var key = EncodedKey.encodeKey(mutation.getKey());
    RecordKind kind = mutation.getKind();
    if (kind == RecordKind.VALUE) {
      var value = ValueSlice.copyOf(mutation.getValue());
      store.putValue(
          key, timestamp, value, mutation.getPreviousKind(), mutation.getPreviousVersion());
      return;
    }
    if (kind == RecordKind.ABSENT || mutation.getClears()) {
      store.putTombstone(key, timestamp);
    }
    if (kind == RecordKind.COUNTER) {
      store.putDelta(key, timestamp, id.getHigh(), id.getLow(), mutation.getDelta());
    } else if (kind == RecordKind.LOG) {
      for (Append append : mutation.getAppendsList()) {
        var value = ValueSlice.copyOf(append.getValue());
        store.putLogEntry(key, timestamp, id.getHigh(), id.getLow(), append.getStepIndex(), value);
      }
    }
  }
}
