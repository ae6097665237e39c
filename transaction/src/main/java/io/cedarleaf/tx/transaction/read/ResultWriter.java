package io.cedarleaf.tx.transaction.read;

import static io.cedarleaf.tx.transaction.runtime.WireWriter.computeDelimitedSize;
import static io.cedarleaf.tx.transaction.runtime.WireWriter.computeVarintSize;

import com.google.common.base.VerifyException;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import io.cedarleaf.tx.api.proto.Key;
import io.cedarleaf.tx.api.proto.KeyRecord;
import io.cedarleaf.tx.api.proto.LogEntry;
import io.cedarleaf.tx.api.proto.ReadResult;
import io.cedarleaf.tx.api.proto.RecordKind;
import io.cedarleaf.tx.api.proto.TransactionId;
import io.cedarleaf.tx.api.proto.Version;
import io.cedarleaf.tx.raft.memory.ScratchBuffer;
import io.cedarleaf.tx.storage.key.EncodedKey;
import io.cedarleaf.tx.storage.shard.CachedRow;
import io.cedarleaf.tx.storage.shard.ValueSlice;
import io.cedarleaf.tx.transaction.runtime.WireWriter;
import org.agrona.DirectBuffer;

/** Serializes a {@link ReadResult} from rows in memory, without building its objects. Reusable. */
final class ResultWriter {
  private static final int ID_BYTES =
      2 * CodedOutputStream.computeFixed64Size(TransactionId.HIGH_FIELD_NUMBER, 0);

  private static final int MAX_RETAINED_BYTES = 64 << 10;

  private final ScratchBuffer buffer = new ScratchBuffer(MAX_RETAINED_BYTES);
  private final WireWriter writer = new WireWriter();
  private long snapshot;

  void beginResult(long resultSnapshot) {
    snapshot = resultSnapshot;
    writer.wrap(buffer, 0);
    writer.writeVarint(ReadResult.SNAPSHOT_FIELD_NUMBER, snapshot);
  }

  /** Returns the buffer whose first {@link #getLength} bytes are the result. */
  DirectBuffer getBuffer() {
    return buffer;
  }

  /** Discards the result, and the memory that a large one needed. */
  void trimCapacity() {
    buffer.trimCapacity();
  }

  int getLength() {
    return writer.getOffset();
  }

  /** Of a log, writes only the newest entry. */
  void writeRow(EncodedKey key, CachedRow row) {
    switch (row.getKind()) {
      case ABSENT -> beginRecord(key, RecordKind.ABSENT, snapshot, 0);
      case COUNTER -> writeCounter(key, row.getTimestamp(), row.getTotal());
      case VALUE -> writeValue(key, row.getTimestamp(), row.getValue());
      case LOG -> writeLog(key, row);
      default -> throw new VerifyException("key=%s has kind=%s".formatted(key, row.getKind()));
    }
  }

  void writeCounter(EncodedKey key, long version, long total) {
    long encodedTotal = CodedOutputStream.encodeZigZag64(total);
    int contentBytes = computeVarintSize(KeyRecord.COUNTER_FIELD_NUMBER, encodedTotal);
    beginRecord(key, RecordKind.COUNTER, version, contentBytes);
    writer.writeVarint(KeyRecord.COUNTER_FIELD_NUMBER, encodedTotal);
  }

  private void writeValue(EncodedKey key, long version, ValueSlice value) {
    int contentBytes = computeDelimitedSize(KeyRecord.VALUE_FIELD_NUMBER, value.getLength());
    beginRecord(key, RecordKind.VALUE, version, contentBytes);
    writeSlice(KeyRecord.VALUE_FIELD_NUMBER, value);
  }

  private void writeLog(EncodedKey key, CachedRow row) {
    ByteString cursor = row.encodeCursor(key, snapshot);
    int entryBytes =
        computeDelimitedSize(LogEntry.VALUE_FIELD_NUMBER, row.getValue().getLength())
            + computeVarintSize(LogEntry.COMMIT_TIMESTAMP_FIELD_NUMBER, row.getTimestamp())
            + computeDelimitedSize(LogEntry.TRANSACTION_ID_FIELD_NUMBER, ID_BYTES)
            + computeVarintSize(LogEntry.STEP_INDEX_FIELD_NUMBER, row.getStepIndex());
    int contentBytes =
        computeDelimitedSize(KeyRecord.ENTRIES_FIELD_NUMBER, entryBytes)
            + computeDelimitedSize(KeyRecord.CURSOR_FIELD_NUMBER, cursor.size());
    beginRecord(key, RecordKind.LOG, row.getTimestamp(), contentBytes);
    writer.beginDelimited(KeyRecord.ENTRIES_FIELD_NUMBER, entryBytes);
    writeSlice(LogEntry.VALUE_FIELD_NUMBER, row.getValue());
    writer.writeVarint(LogEntry.COMMIT_TIMESTAMP_FIELD_NUMBER, row.getTimestamp());
    writer.beginDelimited(LogEntry.TRANSACTION_ID_FIELD_NUMBER, ID_BYTES);
    writer.writeFixed64(TransactionId.HIGH_FIELD_NUMBER, row.getIdHigh());
    writer.writeFixed64(TransactionId.LOW_FIELD_NUMBER, row.getIdLow());
    writer.writeVarint(LogEntry.STEP_INDEX_FIELD_NUMBER, row.getStepIndex());
    buffer.putBytes(
        reserveField(KeyRecord.CURSOR_FIELD_NUMBER, cursor.size()), cursor.toByteArray());
  }

  private void writeSlice(int fieldNumber, ValueSlice value) {
    writer.writeBytes(fieldNumber, value.getBuffer(), value.getOffset(), value.getLength());
  }

  /** The caller must then write the remaining fields, which take contentBytes. */
  private void beginRecord(EncodedKey key, RecordKind kind, long timestamp, int contentBytes) {
    int partitionBytes = key.getPartitionLength();
    int itemBytes = key.getLength() - EncodedKey.OVERHEAD_BYTES - partitionBytes;
    int keyBytes =
        computeDelimitedSize(Key.PARTITION_FIELD_NUMBER, partitionBytes)
            + computeDelimitedSize(Key.ITEM_FIELD_NUMBER, itemBytes);
    int versionField =
        kind == RecordKind.ABSENT
            ? Version.ABSENT_SINCE_FIELD_NUMBER
            : Version.TIMESTAMP_FIELD_NUMBER;
    int versionBytes = computeVarintSize(versionField, timestamp);
    writer.beginDelimited(
        ReadResult.RECORDS_FIELD_NUMBER,
        computeDelimitedSize(KeyRecord.KEY_FIELD_NUMBER, keyBytes)
            + computeVarintSize(KeyRecord.KIND_FIELD_NUMBER, kind.getNumber())
            + computeDelimitedSize(KeyRecord.VERSION_FIELD_NUMBER, versionBytes)
            + contentBytes);
    writer.beginDelimited(KeyRecord.KEY_FIELD_NUMBER, keyBytes);
    int partitionOffset = reserveField(Key.PARTITION_FIELD_NUMBER, partitionBytes);
    key.decodeUtf8(buffer, partitionOffset, reserveField(Key.ITEM_FIELD_NUMBER, itemBytes));
    writer.writeVarint(KeyRecord.KIND_FIELD_NUMBER, kind.getNumber());
    writer.beginDelimited(KeyRecord.VERSION_FIELD_NUMBER, versionBytes);
    writer.writeVarint(versionField, timestamp);
  }

  /** Returns the offset at which the caller must write the field's length bytes. */
  private int reserveField(int fieldNumber, int length) {
    writer.beginDelimited(fieldNumber, length);
    int offset = writer.getOffset();
    writer.wrap(buffer, offset + length);
    return offset;
  }
}
