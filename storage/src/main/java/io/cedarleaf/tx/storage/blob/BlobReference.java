package io.cedarleaf.tx.storage.blob;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The row value that stands for a blob. A value of the same size and first byte is always stored as
 * a blob, so the other rows need no tag.
 */
record BlobReference(int fileNumber, int offset, int length, int checksum) {
  private static final byte MARKER = (byte) 0xFB;
  private static final int ENCODED_BYTES = 1 + 4 * Integer.BYTES;

  static boolean isAmbiguous(ByteString value) {
    return value.size() == ENCODED_BYTES && value.byteAt(0) == MARKER;
  }

  /** Returns null if rowValue is the value itself. */
  static @Nullable BlobReference decodeRowValue(byte @Nullable [] rowValue) {
    if (rowValue == null || rowValue.length != ENCODED_BYTES || rowValue[0] != MARKER) {
      return null;
    }
    ByteBuffer fields = ByteBuffer.wrap(rowValue).position(1);
    return new BlobReference(fields.getInt(), fields.getInt(), fields.getInt(), fields.getInt());
  }

  /** Consumes the remainder of bytes. */
  static int computeChecksum(ByteBuffer bytes) {
    var checksum = new CRC32C();
    checksum.update(bytes);
    return (int) checksum.getValue();
  }

  ByteString encodeRowValue() {
    byte[] bytes = new byte[ENCODED_BYTES];
    ByteBuffer fields = ByteBuffer.wrap(bytes).put(MARKER);
    fields.putInt(fileNumber).putInt(offset).putInt(length).putInt(checksum);
    return UnsafeByteOperations.unsafeWrap(bytes);
  }

  boolean matchesContent(byte[] content) {
    return computeChecksum(ByteBuffer.wrap(content)) == checksum;
  }

  void checkContent(byte[] content) throws CorruptBlobException {
    if (!matchesContent(content)) {
      throw new CorruptBlobException(fileNumber, "has a checksum mismatch at offset=" + offset);
    }
  }
}
