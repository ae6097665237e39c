package io.cedarleaf.tx.storage.blob;

import static java.nio.ByteOrder.BIG_ENDIAN;

import io.cedarleaf.tx.storage.kv.WriteBatch;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.agrona.MutableDirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The row value that stands for a blob. A value of the same size and first byte is always stored as
 * a blob, so the other rows need no tag.
 */
record BlobReference(int fileNumber, int offset, int length, int checksum) {
  private static final byte MARKER = (byte) 0xFB;
  static final int ENCODED_BYTES = 1 + 4 * Integer.BYTES;

  /** That of a lost value, whose reference keeps its length and checksum. No file has number 0. */
  static final long LOST_LOCATION = 0;

  static boolean isAmbiguous(byte[] bytes, int valueOffset, int valueLength) {
    return valueLength == ENCODED_BYTES && bytes[valueOffset] == MARKER;
  }

  /** Returns a nonzero number, whose low 32 bits are offset. */
  static long encodeLocation(int fileNumber, int offset) {
    return ((long) fileNumber << Integer.SIZE) | offset;
  }

  static int getFileNumber(long location) {
    return (int) (location >>> Integer.SIZE);
  }

  /** Returns null if rowValue is the value itself. */
  static @Nullable BlobReference decodeRowValue(byte @Nullable [] rowValue) {
    return rowValue == null ? null : decodeRowValue(rowValue, rowValue.length);
  }

  /** The row value is the first length bytes of rowValue. */
  static @Nullable BlobReference decodeRowValue(byte[] rowValue, int length) {
    if (!isAmbiguous(rowValue, 0, length)) {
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

  static void encodeRowValue(MutableDirectBuffer target, long location, int length, int checksum) {
    target.putByte(0, MARKER);
    target.putLong(1, location, BIG_ENDIAN);
    target.putInt(1 + Long.BYTES, length, BIG_ENDIAN);
    target.putInt(1 + Long.BYTES + Integer.BYTES, checksum, BIG_ENDIAN);
  }

  boolean isLost() {
    return fileNumber <= 0;
  }

  /**
   * Returns whether the value is lost only because reads of its blob have failed. fileNumber is
   * then the negated number of its file, which is kept.
   */
  boolean isUnreadable() {
    return fileNumber < 0;
  }

  /** Returns the reference that replaces this one while its blob is unreadable. */
  BlobReference toUnreadable() {
    return new BlobReference(-fileNumber, offset, length, checksum);
  }

  /** The inverse of toUnreadable. Returns an equal reference for any other. */
  BlobReference toOriginal() {
    return new BlobReference(Math.abs(fileNumber), offset, length, checksum);
  }

  long getLocation() {
    return encodeLocation(fileNumber, offset);
  }

  /** Adds this as the reference of key to batch, and returns batch. */
  WriteBatch addReference(WriteBatch batch, byte[] key) {
    return batch.addReference(key, key.length, getLocation(), length, checksum);
  }

  void checkContent(byte[] content) throws CorruptBlobException {
    if (computeChecksum(ByteBuffer.wrap(content)) != checksum) {
      throw new CorruptBlobException(fileNumber, "has a checksum mismatch at offset=" + offset);
    }
  }
}
