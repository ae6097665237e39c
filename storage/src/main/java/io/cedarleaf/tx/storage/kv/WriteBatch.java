package io.cedarleaf.tx.storage.kv;

import static com.google.common.base.Verify.verify;
import static java.nio.ByteOrder.BIG_ENDIAN;

import com.google.common.primitives.Longs;
import com.google.common.primitives.Shorts;
import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import io.cedarleaf.tx.raft.ProtoBuffers;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32C;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Changes of a key-value store, in one reusable array. Each write is addressed by its position: the
 * first is at 0, and {@link #getNextPosition} of the last is {@link #getSizeBytes}.
 */
public final class WriteBatch {
  /** What a write does with its key. */
  public enum Operation {
    PUT,
    /** A put of a data row whose value is already in a blob file. Only a BlobStore accepts it. */
    PUT_REFERENCE,
    DELETE,
    /** Ends before the key that is stored as its value. */
    DELETE_RANGE
  }

  private static final List<Operation> OPERATIONS = List.of(Operation.values());
  private static final List<Table> TABLES = List.of(Table.values());

  // The fields of a write, relative to its position. The key and the value follow them.
  private static final int OPERATION = 0;
  private static final int TABLE = 1;
  private static final int KEY_LENGTH = 2;
  private static final int VALUE_LENGTH = 4;
  private static final int HEADER_BYTES = 8;

  // The big-endian fields of a blob reference, which is the value of a PUT_REFERENCE.
  private static final int BLOB_LOCATION = 0;
  private static final int BLOB_LENGTH = 8;
  private static final int BLOB_CHECKSUM = 12;
  private static final int BLOB_CONTENT_HASH = 16;
  static final int REFERENCE_BYTES = 24;

  private final ExpandableArrayBuffer buffer;

  /** Of all writes as they were added. */
  private @Nullable CRC32C checksum;

  private int sizeBytes;
  private boolean hasRangeDeletion;

  public WriteBatch() {
    this(ExpandableArrayBuffer.INITIAL_CAPACITY);
  }

  WriteBatch(int initialCapacityBytes) {
    buffer = new ExpandableArrayBuffer(initialCapacityBytes);
  }

  /** Returns a batch for writes that wait in memory before their rows get checksums. */
  public static WriteBatch createChecksummedBatch() {
    var batch = new WriteBatch();
    batch.checksum = new CRC32C();
    return batch;
  }

  /** Throws if this batch is from createChecksummedBatch, and a write has changed in memory. */
  public void verifyChecksum() {
    verify(
        checksum == null
            || (int) checksum.getValue() == Checksums.computeChecksum(buffer, 0, sizeBytes),
        "a write batch of sizeBytes=%s was altered in memory",
        sizeBytes);
  }

  /** Returns deletions of two keys that no row has, below and above all rows of each table. */
  public static WriteBatch createNoOpBatch() {
    var batch = new WriteBatch();
    for (Table table : Table.values()) {
      batch.addDelete(table, Longs.toByteArray(0));
      batch.addDelete(table, Longs.toByteArray(Long.MAX_VALUE));
    }
    return batch;
  }

  /** The key is the first keyLength bytes of key. */
  public WriteBatch addPut(
      Table table, byte[] key, int keyLength, DirectBuffer value, int offset, int length) {
    int position = sizeBytes;
    buffer.putBytes(addKey(Operation.PUT, table, key, 0, keyLength, length), value, offset, length);
    return finishWrite(position);
  }

  public void addPut(Table table, byte[] key, MessageLite value) {
    int position = sizeBytes;
    int valueOffset = addKey(Operation.PUT, table, key, 0, key.length, value.getSerializedSize());
    ProtoBuffers.writeMessage(value, buffer, valueOffset);
    finishWrite(position);
  }

  public WriteBatch addPut(Table table, byte[] key, ByteString value) {
    int position = sizeBytes;
    int valueOffset = addKey(Operation.PUT, table, key, 0, key.length, value.size());
    value.copyTo(getArray(), valueOffset);
    return finishWrite(position);
  }

  /** Adds the PUT or PUT_REFERENCE at sourcePosition, as a PUT in the {@link RowFormat}. */
  public void addStoredRow(WriteBatch source, int sourcePosition) {
    int position = sizeBytes;
    Table table = source.getTable(sourcePosition);
    byte[] bytes = source.getArray();
    int keyOffset = source.getKeyOffset(sourcePosition);
    int keyLength = source.getKeyLength(sourcePosition);
    int length = source.getValueLength(sourcePosition);
    boolean isReference = source.getOperation(sourcePosition) == Operation.PUT_REFERENCE;
    int trailer =
        RowFormat.computeTrailer(
            table, bytes, keyOffset, keyLength, bytes, keyOffset + keyLength, length, isReference);
    int offset =
        addKey(Operation.PUT, table, bytes, keyOffset, keyLength, length + RowFormat.TRAILER_BYTES);
    buffer.putBytes(offset, bytes, keyOffset + keyLength, length);
    buffer.putInt(offset + length, trailer, BIG_ENDIAN);
    finishWrite(position);
  }

  /** location, length, checksum and contentHash are those of the blob. */
  public WriteBatch addReference(
      byte[] key, int keyLength, long location, int length, int checksum, long contentHash) {
    int position = sizeBytes;
    int offset = addKey(Operation.PUT_REFERENCE, Table.DATA, key, 0, keyLength, REFERENCE_BYTES);
    buffer.putLong(offset + BLOB_LOCATION, location, BIG_ENDIAN);
    buffer.putInt(offset + BLOB_LENGTH, length, BIG_ENDIAN);
    buffer.putInt(offset + BLOB_CHECKSUM, checksum, BIG_ENDIAN);
    buffer.putLong(offset + BLOB_CONTENT_HASH, contentHash, BIG_ENDIAN);
    return finishWrite(position);
  }

  public WriteBatch addDelete(Table table, byte[] key) {
    int position = sizeBytes;
    addKey(Operation.DELETE, table, key, 0, key.length, 0);
    return finishWrite(position);
  }

  /**
   * Deletes a data row that refers, or once referred, to the blob at blobLocation; 0 if unknown.
   */
  public WriteBatch addDataDelete(byte[] bytes, int keyOffset, int keyLength, long blobLocation) {
    int position = sizeBytes;
    int offset = addKey(Operation.DELETE, Table.DATA, bytes, keyOffset, keyLength, Long.BYTES);
    buffer.putLong(offset + BLOB_LOCATION, blobLocation, BIG_ENDIAN);
    return finishWrite(position);
  }

  /** Deletes from startKey up to, but excluding, endKey. */
  public WriteBatch addRangeDeletion(Table table, byte[] startKey, byte[] endKey) {
    int position = sizeBytes;
    hasRangeDeletion = true;
    buffer.putBytes(
        addKey(Operation.DELETE_RANGE, table, startKey, 0, startKey.length, endKey.length), endKey);
    return finishWrite(position);
  }

  /** Copies the write at position of source. */
  public void addWrite(WriteBatch source, int position) {
    hasRangeDeletion |= source.getOperation(position) == Operation.DELETE_RANGE;
    addBytes(source, position, source.getNextPosition(position));
  }

  public void addWrites(WriteBatch source) {
    hasRangeDeletion |= source.hasRangeDeletion;
    addBytes(source, 0, source.sizeBytes);
  }

  /** Returns the number of deletions if isDeletion, and otherwise that of the puts. */
  public int countWrites(boolean isDeletion) {
    int count = 0;
    for (int position = 0; position < sizeBytes; position = getNextPosition(position)) {
      Operation operation = getOperation(position);
      if (isDeletion == (operation == Operation.DELETE || operation == Operation.DELETE_RANGE)) {
        count++;
      }
    }
    return count;
  }

  /** Makes room for additionalBytes in one step, which spares the copies of a gradual growth. */
  public void reserveBytes(int additionalBytes) {
    buffer.checkLimit(Math.addExact(sizeBytes, additionalBytes));
  }

  public void clear() {
    sizeBytes = 0;
    hasRangeDeletion = false;
    if (checksum != null) {
      checksum.reset();
    }
  }

  public boolean isEmpty() {
    return sizeBytes == 0;
  }

  public int getSizeBytes() {
    return sizeBytes;
  }

  public int getCapacityBytes() {
    return buffer.capacity();
  }

  public boolean hasRangeDeletion() {
    return hasRangeDeletion;
  }

  /** Returns the array to which key and value offsets refer. An addition may replace it. */
  public byte[] getArray() {
    return buffer.byteArray();
  }

  public int getNextPosition(int position) {
    return getValueOffset(position) + getValueLength(position);
  }

  public Operation getOperation(int position) {
    return OPERATIONS.get(buffer.getByte(position + OPERATION));
  }

  public Table getTable(int position) {
    return TABLES.get(buffer.getByte(position + TABLE));
  }

  public int getKeyOffset(int position) {
    return position + HEADER_BYTES;
  }

  public int getKeyLength(int position) {
    return buffer.getShort(position + KEY_LENGTH);
  }

  public int getValueOffset(int position) {
    return getKeyOffset(position) + getKeyLength(position);
  }

  public int getValueLength(int position) {
    return buffer.getInt(position + VALUE_LENGTH);
  }

  /** For PUT_REFERENCE and DELETE. Returns 0 if the write names no blob. */
  public long getBlobLocation(int position) {
    return getValueLength(position) == 0
        ? 0
        : buffer.getLong(getValueOffset(position) + BLOB_LOCATION, BIG_ENDIAN);
  }

  public byte[] copyKey(int position) {
    return Arrays.copyOfRange(getArray(), getKeyOffset(position), getValueOffset(position));
  }

  public byte[] copyValue(int position) {
    return Arrays.copyOfRange(getArray(), getValueOffset(position), getNextPosition(position));
  }

  /** Returns the first {@link Table#PREFIX_BYTES} of the key, which must have that many. */
  public long getKeyPrefix(int position) {
    return buffer.getLong(getKeyOffset(position), BIG_ENDIAN);
  }

  /** Compares the key at position with the bytes from start up to end. */
  int compareKey(int position, byte[] bytes, int start, int end) {
    return Arrays.compareUnsigned(
        getArray(), getKeyOffset(position), getValueOffset(position), bytes, start, end);
  }

  /** Returns the offset of the value, for which it reserves valueLength bytes. */
  @SuppressWarnings("EnumOrdinal") // A batch never leaves the process.
  private int addKey(
      Operation operation, Table table, byte[] key, int keyOffset, int keyLength, int valueLength) {
    int position = sizeBytes;
    sizeBytes = Math.addExact(position, HEADER_BYTES + keyLength + valueLength);
    buffer.checkLimit(sizeBytes);
    buffer.putByte(position + OPERATION, (byte) operation.ordinal());
    buffer.putByte(position + TABLE, (byte) table.getId());
    buffer.putShort(position + KEY_LENGTH, Shorts.checkedCast(keyLength));
    buffer.putInt(position + VALUE_LENGTH, valueLength);
    buffer.putBytes(getKeyOffset(position), key, keyOffset, keyLength);
    return sizeBytes - valueLength;
  }

  private void addBytes(WriteBatch source, int start, int end) {
    int position = sizeBytes;
    buffer.putBytes(sizeBytes, source.getArray(), start, end - start);
    sizeBytes += end - start;
    finishWrite(position);
  }

  /** Follows the addition of the bytes from position on. */
  private WriteBatch finishWrite(int position) {
    if (checksum != null) {
      checksum.update(getArray(), position, sizeBytes - position);
    }
    return this;
  }
}
