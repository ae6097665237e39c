package io.cedarleaf.tx.storage.mvcc;

import static com.google.protobuf.UnsafeByteOperations.unsafeWrap;

import com.google.protobuf.ByteString;
import com.google.protobuf.Parser;
import io.cedarleaf.tx.api.proto.StagedStep;
import io.cedarleaf.tx.api.proto.Step;
import io.cedarleaf.tx.api.proto.TransactionId;
import io.cedarleaf.tx.raft.proto.SnapshotMetadata;
import io.cedarleaf.tx.storage.kv.KeyValueStore.Cursor;
import io.cedarleaf.tx.storage.kv.KeyValueStore.View;
import io.cedarleaf.tx.storage.kv.Table;
import io.cedarleaf.tx.storage.proto.FinalRecord;
import io.cedarleaf.tx.storage.proto.IndexedAbort;
import io.cedarleaf.tx.storage.shard.ShardStore.StateRow;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/** Reads the rows of one group that are not user data: its protocol state and final records. */
record MetadataReader(GroupKeys keys, View view) {
  Optional<FinalRecord> readFinalRecord(TransactionId id) throws IOException {
    return readMessage(Table.FINAL_RECORDS, keys.createFinalKey(id), FinalRecord.parser());
  }

  Optional<SnapshotMetadata> readCheckpoint() throws IOException {
    return readMessage(Table.METADATA, keys.createCheckpointKey(), SnapshotMetadata.parser());
  }

  Optional<byte[]> readFilterSlots() {
    return Optional.ofNullable(view.getValue(Table.METADATA, keys.createFilterKey()));
  }

  List<StagedStep> readStagedSteps(
      TransactionId id, BiPredicate<Integer, ByteString> filter, LongConsumer sizeListener)
      throws IOException {
    var steps = new ArrayList<StagedStep>();
    Cursor cursor = view.getCursor(Table.METADATA);
    byte[] firstKey = keys.createStagedKey(id, 0, ByteString.EMPTY);
    byte[] key = cursor.seek(firstKey);
    for (; key != null && GroupKeys.haveSameTransaction(firstKey, key); key = cursor.next()) {
      int stepIndex = GroupKeys.getStagedIndex(key);
      ByteString digest = GroupKeys.getStagedDigest(key);
      if (filter.test(stepIndex, digest)) {
        Step step = Step.parseFrom(cursor.getValue());
        sizeListener.accept(step.getSerializedSize());
        steps.add(
            StagedStep.newBuilder()
                .setStepIndex(stepIndex)
                .setDigest(digest)
                .setStep(step)
                .build());
      }
    }
    return steps;
  }

  List<IndexedAbort> readIndexedAborts(long maxTimestamp, int sizeBytes) throws IOException {
    var aborts = new ArrayList<IndexedAbort>();
    Cursor cursor = view.getCursor(Table.METADATA);
    byte[] key = cursor.seek(keys.createAbortIndexKey(0, TransactionId.getDefaultInstance()));
    for (int remainingBytes = sizeBytes; key != null && remainingBytes > 0; key = cursor.next()) {
      IndexedAbort.Builder abort = GroupKeys.decodeAbortIndexKey(key);
      if (abort.getTimestamp() > maxTimestamp) {
        break;
      }
      readFinalRecord(abort.getId()).ifPresent(abort::setFinalRecord);
      aborts.add(abort.build());
      remainingBytes -= aborts.getLast().getSerializedSize();
    }
    return aborts;
  }

  void forEachStateRow(Consumer<StateRow> action) {
    Cursor cursor = view.getCursor(Table.METADATA);
    byte[] firstKey = keys.createStateKey(0, ByteString.EMPTY);
    for (byte[] key = cursor.seek(firstKey); key != null; key = cursor.next()) {
      action.accept(GroupKeys.decodeStateRow(key, unsafeWrap(cursor.getValue())));
    }
  }

  List<StateRow> readStateRows(int table, List<ByteString> rowKeys) {
    var rows = new ArrayList<StateRow>();
    for (ByteString rowKey : rowKeys) {
      byte[] value = view.getValue(Table.METADATA, keys.createStateKey(table, rowKey));
      if (value != null) {
        rows.add(new StateRow(table, rowKey, unsafeWrap(value)));
      }
    }
    return rows;
  }

  private <T> Optional<T> readMessage(Table table, byte[] key, Parser<T> parser)
      throws IOException {
    byte[] value = view.getValue(table, key);
    return value == null ? Optional.empty() : Optional.of(parser.parseFrom(value));
  }
}
