package io.cedarleaf.tx.storage.blob;

import io.cedarleaf.tx.storage.kv.Checksums;
import io.cedarleaf.tx.storage.kv.RowFormat;
import io.cedarleaf.tx.storage.kv.Table;
import io.cedarleaf.tx.storage.kv.ValueChecksum;
import io.cedarleaf.tx.storage.kv.WriteBatch;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** The payload of a row that stands for a blob. {@link ValueChecksum} describes the last fields. */
record BlobReference(int fileNumber, int offset, int length, int checksum, long contentHash) {
  /** That of a lost value, whose reference keeps its other fields. No file has number 0. */
  static final long LOST_LOCATION = 0;

  /** Returns a nonzero number, whose low 32 bits are offset. */
  static long encodeLocation(int fileNumber, int offset) {
    return ((long) fileNumber << Integer.SIZE) | offset;
  }

  static int getFileNumber(long location) {
    return (int) (location >>> Integer.SIZE);
  }

  /** Verifies the data row of key. Returns null if it is absent, or holds the value itself. */
  static @Nullable BlobReference decodeRow(byte[] key, byte @Nullable [] storedValue) {
    return storedValue == null
        ? null
        : decodePayload(
            storedValue, RowFormat.verifyRow(Table.DATA, key, storedValue, storedValue.length));
  }

  /** Like decodeRow, for a row that has been verified. */
  static @Nullable BlobReference decodePayload(byte[] storedValue, int payloadLength) {
    if (!RowFormat.isReference(storedValue, payloadLength)) {
      return null;
    }
    ByteBuffer fields = ByteBuffer.wrap(storedValue);
    return new BlobReference(
        fields.getInt(), fields.getInt(), fields.getInt(), fields.getInt(), fields.getLong());
  }

  /** Consumes the remainder of bytes. */
  static int computeChecksum(ByteBuffer bytes) {
    var checksum = new CRC32C();
    checksum.update(bytes);
    return (int) checksum.getValue();
  }

  ValueChecksum describeValue() {
    return new ValueChecksum(length, checksum, contentHash);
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
    return new BlobReference(-fileNumber, offset, length, checksum, contentHash);
  }

  /** The inverse of toUnreadable. Returns an equal reference for any other. */
  BlobReference toOriginal() {
    return new BlobReference(Math.abs(fileNumber), offset, length, checksum, contentHash);
  }

  long getLocation() {
    return encodeLocation(fileNumber, offset);
  }

  /** Adds this as the reference of key to batch, and returns batch. */
  WriteBatch addReference(WriteBatch batch, byte[] key) {
    return batch.addReference(key, key.length, getLocation(), length, checksum, contentHash);
  }

  /** Stricter than checkContent, for bytes that were not read from the blob's location. */
  boolean matchesContent(byte[] content) {
    // mutation repair-salvage-content-hash: replace `Checksums.NO_CONTENT_HASH` with `contentHash`
    return content.length == length
        && computeChecksum(ByteBuffer.wrap(content)) == checksum
        && (contentHash == Checksums.NO_CONTENT_HASH
            || contentHash == Checksums.computeContentHash(new UnsafeBuffer(content), 0, length));
  }

  void checkContent(byte[] content) throws CorruptBlobException {
    if (computeChecksum(ByteBuffer.wrap(content)) != checksum) {
      throw new CorruptBlobException(fileNumber, "has a checksum mismatch at offset=" + offset);
    }
  }
}
