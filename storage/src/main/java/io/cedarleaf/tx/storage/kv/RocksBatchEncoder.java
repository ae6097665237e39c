package io.cedarleaf.tx.storage.kv;

import com.google.protobuf.CodedOutputStream;
import java.io.IOException;
import java.util.List;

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
  static byte[] encodeBatch(List<Write> batch, int[] columnFamilyIds) throws IOException {
    long sizeBytes = Long.BYTES + Integer.BYTES;
    for (Write write : batch) {
      sizeBytes +=
          1L
              + CodedOutputStream.computeUInt32SizeNoTag(columnFamilyIds[write.table().getId()])
              + CodedOutputStream.computeByteArraySizeNoTag(write.key())
              + switch (write) {
                case Write.Put put -> CodedOutputStream.computeBytesSizeNoTag(put.value());
                case Write.Delete _ -> 0;
                case Write.DeleteRange range ->
                    CodedOutputStream.computeByteArraySizeNoTag(range.endKey());
              };
    }
    byte[] bytes = new byte[Math.toIntExact(sizeBytes)];
    var output = CodedOutputStream.newInstance(bytes);
    output.writeFixed64NoTag(0);
    output.writeFixed32NoTag(batch.size());
    for (Write write : batch) {
      output.writeRawByte(
          switch (write) {
            case Write.Put _ -> PUT_TAG;
            case Write.Delete _ -> DELETE_TAG;
            case Write.DeleteRange _ -> DELETE_RANGE_TAG;
          });
      output.writeUInt32NoTag(columnFamilyIds[write.table().getId()]);
      output.writeByteArrayNoTag(write.key());
      if (write instanceof Write.Put put) {
        output.writeBytesNoTag(put.value());
      } else if (write instanceof Write.DeleteRange range) {
        output.writeByteArrayNoTag(range.endKey());
      }
    }
    output.checkNoSpaceLeft();
    return bytes;
  }
}
