package io.cedarleaf.tx.storage.mvcc;

import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.Versions;
import io.cedarleaf.tx.api.proto.Key;
import io.cedarleaf.tx.api.proto.KeyRecord;
import io.cedarleaf.tx.api.proto.LogEntry;
import io.cedarleaf.tx.api.proto.RecordKind;
import io.cedarleaf.tx.api.proto.TransactionId;
import io.cedarleaf.tx.storage.proto.Append;
import io.cedarleaf.tx.storage.proto.Mutation;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;

/** Generates valid mutations and keeps every version of every record in full. */
final class RecordModel {
  private final Map<Key, NavigableMap<Long, KeyRecord>> versions = new HashMap<>();

  Mutation generateMutation(Key key, long timestamp, TransactionId id, Random random) {
    KeyRecord previous = getRecord(key, timestamp);
    boolean replaces = previous.getKind() == RecordKind.ABSENT || random.nextInt(6) == 0;
    RecordKind kind = replaces ? RecordKind.forNumber(random.nextInt(4)) : previous.getKind();
    var mutation = Mutation.newBuilder().setKey(key).setKind(kind);
    mutation.setPreviousKind(previous.getKind()).setPreviousVersion(getVersion(key));
    var record = KeyRecord.newBuilder().setKey(key).setKind(kind);
    if (kind == RecordKind.COUNTER || kind == RecordKind.LOG) {
      mutation.setClears(replaces && previous.getKind() != RecordKind.ABSENT);
      record = replaces ? record : previous.toBuilder();
    }
    if (kind == RecordKind.VALUE) {
      mutation.setValue(generateValue(random));
      record.setValue(mutation.getValue());
    } else if (kind == RecordKind.COUNTER) {
      mutation.setDelta(random.nextInt(-50, 50));
      record.setCounter(record.getCounter() + mutation.getDelta());
    } else if (kind == RecordKind.LOG) {
      for (int stepIndex = random.nextInt(3); stepIndex < 3; stepIndex++) {
        ByteString value = generateValue(random);
        mutation.addAppends(Append.newBuilder().setStepIndex(stepIndex).setValue(value));
        var entry = LogEntry.newBuilder().setValue(value).setCommitTimestamp(timestamp);
        record.addEntries(entry.setTransactionId(id).setStepIndex(stepIndex));
      }
    }
    getHistory(key).put(timestamp, record.setVersion(Versions.ofTimestamp(timestamp)).build());
    return mutation.build();
  }

  KeyRecord getRecord(Key key, long snapshot) {
    var entry = getHistory(key).floorEntry(snapshot);
    return entry == null || entry.getValue().getKind() == RecordKind.ABSENT
        ? KeyRecord.newBuilder().setKey(key).setVersion(Versions.ofAbsentSince(snapshot)).build()
        : entry.getValue();
  }

  /** Returns the timestamp of the newest write, or 0. */
  long getVersion(Key key) {
    return getHistory(key).isEmpty() ? 0 : getHistory(key).lastKey();
  }

  private NavigableMap<Long, KeyRecord> getHistory(Key key) {
    return versions.computeIfAbsent(key, _ -> new TreeMap<>());
  }

  private static ByteString generateValue(Random random) {
    byte[] value = new byte[random.nextInt(10) == 0 ? 2000 : random.nextInt(8)];
    random.nextBytes(value);
    return ByteString.copyFrom(value);
  }
}
