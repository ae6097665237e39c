package io.cedarleaf.tx.server.transport;

import static io.cedarleaf.tx.server.frame.FrameLayout.HEADER_BYTES;
import static io.cedarleaf.tx.server.frame.FrameLayout.PREFIX_BYTES;
import static io.cedarleaf.tx.server.frame.FrameLayout.RECORD_HEADER_BYTES;
import static io.cedarleaf.tx.server.frame.FrameLayout.RECORD_LENGTH_OFFSET;

import io.cedarleaf.tx.server.frame.FrameLayout;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/**
 * Converts frames to and from their form on a connection, where each record ends with a CRC-32C of
 * the frame's header, without its length, and of the record. Both lengths include the checksums.
 *
 * <p>A checksum of the whole frame would not do: after an alteration that increases the frame's
 * length, a quiet connection would wait for hours for the frame's end. Here the bytes that follow
 * fail as a record.
 */
public final class FrameChecksums {
  static final int CHECKSUM_BYTES = Integer.BYTES;

  private final CRC32C checksum = new CRC32C();

  /** The end of the last verified record of the frame that is arriving. */
  private int verifiedOffset = HEADER_BYTES;

  /** Releases frame, and returns a copy with checksums, which the caller must release. */
  public ByteBuf addChecksums(ByteBuf frame) {
    try {
      ByteBuffer source = getBytes(frame);
      int sizeBytes = source.capacity();
      for (int offset = HEADER_BYTES; offset < source.capacity(); ) {
        offset += (int) getRecordBytes(source, offset);
        sizeBytes += CHECKSUM_BYTES;
      }
      ByteBuf result = frame.alloc().buffer(sizeBytes).writerIndex(sizeBytes);
      ByteBuffer target =
          getBytes(result).put(0, source, 0, HEADER_BYTES).putInt(0, sizeBytes - PREFIX_BYTES);
      int targetOffset = HEADER_BYTES;
      for (int offset = HEADER_BYTES; offset < source.capacity(); ) {
        int recordBytes = (int) getRecordBytes(source, offset);
        target.put(targetOffset, source, offset, recordBytes);
        addToLength(target, targetOffset, CHECKSUM_BYTES);
        target.putInt(
            targetOffset + recordBytes, computeChecksum(target, targetOffset, recordBytes));
        offset += recordBytes;
        targetOffset += recordBytes + CHECKSUM_BYTES;
      }
      return result;
    } finally {
      frame.release();
    }
  }

  /** Verifies a complete frame, and reverts {@link #addChecksums} in place. */
  public void removeChecksums(ByteBuf frame) throws IOException {
    ByteBuffer bytes = getBytes(frame);
    verifyRecords(bytes);
    if (verifiedOffset != frame.writerIndex()) {
      throw new ChecksumException(
          "a frame of sizeBytes=%d does not end with a checksum".formatted(frame.writerIndex()));
    }
    verifiedOffset = HEADER_BYTES;
    int targetOffset = HEADER_BYTES;
    for (int offset = HEADER_BYTES; offset < bytes.capacity(); ) {
      int recordBytes = (int) getRecordBytes(bytes, offset) - CHECKSUM_BYTES;
      if (targetOffset != offset) {
        bytes.put(targetOffset, bytes, offset, recordBytes);
      }
      addToLength(bytes, targetOffset, -CHECKSUM_BYTES);
      offset += recordBytes + CHECKSUM_BYTES;
      targetOffset += recordBytes;
    }
    frame.writerIndex(targetOffset).setInt(0, targetOffset - PREFIX_BYTES);
  }

  /** Verifies the records of frame that have become complete since the last call. */
  void verifyArrivedRecords(ByteBuf frame) throws ChecksumException {
    verifyRecords(getBytes(frame));
  }

  private void verifyRecords(ByteBuffer bytes) throws ChecksumException {
    while (bytes.capacity() - verifiedOffset >= RECORD_HEADER_BYTES) {
      int length = bytes.getInt(verifiedOffset + RECORD_LENGTH_OFFSET);
      long endOffset = verifiedOffset + getRecordBytes(bytes, verifiedOffset);
      if (length < CHECKSUM_BYTES || endOffset > PREFIX_BYTES + bytes.getInt(0)) {
        throw new ChecksumException(
            "the checksum of the record at offset=%d with length=%d is outside it or its frame"
                .formatted(verifiedOffset, length));
      }
      if (endOffset > bytes.capacity()) {
        return;
      }
      int checksumOffset = (int) endOffset - CHECKSUM_BYTES;
      // mutation transport-frame-checksum: replace `bytes.getInt(checksumOffset)` with
      // `checksumOffset < 0 && bytes.getInt(checksumOffset)`
      if (bytes.getInt(checksumOffset)
          != computeChecksum(bytes, verifiedOffset, checksumOffset - verifiedOffset)) {
        throw new ChecksumException(
            "the record at offset=%d with length=%d does not match its checksum"
                .formatted(verifiedOffset, length));
      }
      verifiedOffset = (int) endOffset;
    }
  }

  private int computeChecksum(ByteBuffer frame, int recordOffset, int recordBytes) {
    checksum.reset();
    checksum.update(frame.limit(HEADER_BYTES).position(PREFIX_BYTES));
    checksum.update(frame.limit(recordOffset + recordBytes).position(recordOffset));
    frame.clear();
    return (int) checksum.getValue();
  }

  /** Returns a view that shares the content of frame, and whose capacity is its writer index. */
  private static ByteBuffer getBytes(ByteBuf frame) {
    return frame.internalNioBuffer(0, frame.writerIndex()).slice();
  }

  private static long getRecordBytes(ByteBuffer frame, int recordOffset) {
    int code = frame.get(recordOffset + FrameLayout.RECORD_KIND_OFFSET);
    long length = frame.getInt(recordOffset + RECORD_LENGTH_OFFSET);
    return length
        + ((code & FrameLayout.ROUTED_BIT) == 0
            ? RECORD_HEADER_BYTES
            : FrameLayout.ROUTED_HEADER_BYTES);
  }

  private static void addToLength(ByteBuffer frame, int recordOffset, int deltaBytes) {
    int lengthOffset = recordOffset + RECORD_LENGTH_OFFSET;
    frame.putInt(lengthOffset, frame.getInt(lengthOffset) + deltaBytes);
  }
}
