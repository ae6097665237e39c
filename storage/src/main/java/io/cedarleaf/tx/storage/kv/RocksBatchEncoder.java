package io.cedarleaf.tx.storage.kv;

import static com.google.protobuf.CodedOutputStream.computeUInt32SizeNoTag;

import com.google.protobuf.CodedOutputStream;
import io.cedarleaf.tx.storage.kv.WriteBatch.Operation;
import java.io.IOException;

/**
 * Builds the serialized form of a RocksDB WriteBatch, so that a batch costs a constant number of
 * JNI calls. RocksDB keeps that form stable because it is also the format of its own log: a
 * sequence number, a count, then per write a tag, a column family ID and length-prefixed strings.
 */
final class RocksBatchEncoder {
  private static final byte DELETE_TAG = 0x4;
  private static final byte PUT_TAG = 0x5;
  private static final byte DELETE_RANGE_TAG = 0xE;

  private RocksBatchEncoder() {}

  /** columnFamilyIds is indexed by table ID. */
  static byte[] encodeBatch(WriteBatch batch, int[] columnFamilyIds) throws IOException {
    int sizeBytes = Long.BYTES + Integer.BYTES;
    int writeCount = 0;
    for (int position = 0;
        position < batch.getSizeBytes();
        position = batch.getNextPosition(position)) {
      writeCount++;
      sizeBytes += 1 + computeUInt32SizeNoTag(columnFamilyIds[batch.getTable(position).getId()]);
      sizeBytes += computeStringBytes(batch.getKeyLength(position));
      if (batch.getOperation(position) != Operation.DELETE) {
        sizeBytes += computeStringBytes(batch.getValueLength(position));
      }
    }
    byte[] bytes = new byte[sizeBytes];
    var output = CodedOutputStream.newInstance(bytes);
    output.writeFixed64NoTag(0);
    output.writeFixed32NoTag(writeCount);
    for (int position = 0;
        position < batch.getSizeBytes();
        position = batch.getNextPosition(position)) {
      Operation operation = batch.getOperation(position);
      output.writeRawByte(
          switch (operation) {
            case PUT -> PUT_TAG;
            case PUT_REFERENCE ->
                throw new IllegalArgumentException("operation=PUT_REFERENCE needs a BlobStore");
            case DELETE -> DELETE_TAG;
            case DELETE_RANGE -> DELETE_RANGE_TAG;
          });
      output.writeUInt32NoTag(columnFamilyIds[batch.getTable(position).getId()]);
      writeString(output, batch, batch.getKeyOffset(position), batch.getKeyLength(position));
      if (operation != Operation.DELETE) {
        writeString(output, batch, batch.getValueOffset(position), batch.getValueLength(position));
      }
    }
    output.checkNoSpaceLeft();
    return bytes;
  }

  private static int computeStringBytes(int length) {
    return computeUInt32SizeNoTag(length) + length;
  }

  private static void writeString(
      CodedOutputStream output, WriteBatch batch, int offset, int length) throws IOException {
    output.writeUInt32NoTag(length);
    output.writeRawBytes(batch.getArray(), offset, length);
  }
}
