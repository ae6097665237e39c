package io.cedarleaf.tx.storage.wal;

import io.cedarleaf.tx.storage.proto.LogRecord;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** The byte layout of segments and frames; see docs/storage.md. */
final class LogFormat {
  static final int SEGMENT_HEADER_BYTES = 40;
  static final int FRAME_HEADER_BYTES = 24;
  static final int FRAME_ALIGNMENT = 8;
  static final int FORMAT_VERSION = 5;

  private static final long SEGMENT_MAGIC = 0x4345444152_57414CL; // "CEDARWAL"
  private static final int FRAME_MAGIC = 0xF7A3E001;
  private static final int MIN_FORMAT_VERSION = 1;

  /**
   * oldestSequence is the oldest segment that the log needs once this frame is durable.
   * payloadChecksum is 0 in a segment with record headers.
   */
  record FrameHeader(int payloadBytes, int payloadChecksum, long oldestSequence) {}

  private LogFormat() {}

  static ByteBuffer encodeSegmentHeader(Segment segment) {
    var header = ByteBuffer.allocate(SEGMENT_HEADER_BYTES);
    header.putLong(SEGMENT_MAGIC).putInt(FORMAT_VERSION);
    header.putLong(segment.sequence).putLong(segment.salt).putLong(segment.previousSizeBytes);
    return header.putInt(computeChecksum(header.slice(0, header.position()))).flip();
  }

  /** Returns null if header is damaged. */
  static @Nullable Segment decodeSegmentHeader(ByteBuffer header) throws IOException {
    int checkedBytes = SEGMENT_HEADER_BYTES - Integer.BYTES;
    if (header.getLong() != SEGMENT_MAGIC
        || header.getInt(checkedBytes) != computeChecksum(header.slice(0, checkedBytes))) {
      return null;
    }
    int version = header.getInt();
    if (version < MIN_FORMAT_VERSION || version > FORMAT_VERSION) {
      throw new IOException(
          "log format version is %d; expected %d".formatted(version, FORMAT_VERSION));
    }
    var segment = new Segment(header.getLong(), header.getLong(), header.getLong());
    segment.formatVersion = version;
    return segment;
  }

  static LogRecord.Builder createRecord(int group) {
    return LogRecord.newBuilder().setGroup(group);
  }

  static LogRecord.Builder createRelease(int group, long lastIndex, long lastTerm) {
    // mutation repair-log-outlives-store: delete `.setReleasedTerm(lastTerm)`
    return createRecord(group).setReleasedIndex(lastIndex).setReleasedTerm(lastTerm);
  }

  static int getFrameBytes(int payloadBytes) {
    return FRAME_HEADER_BYTES + Math.ceilDiv(payloadBytes, FRAME_ALIGNMENT) * FRAME_ALIGNMENT;
  }

  /** Adds the header and the padding to the frame that ends at buffer's position. */
  static void completeFrame(
      ByteBuffer buffer, Segment segment, long position, long oldestSequence) {
    int end = buffer.position();
    int payloadBytes = end - FRAME_HEADER_BYTES;
    var header = new FrameHeader(payloadBytes, /* payloadChecksum= */ 0, oldestSequence);
    buffer.rewind().putInt(FRAME_MAGIC).putInt(payloadBytes).putInt(header.payloadChecksum());
    buffer.putLong(oldestSequence).putInt(computeChecksum(header, segment, position)).position(end);
    while (buffer.position() < getFrameBytes(payloadBytes)) {
      buffer.put((byte) 0);
    }
  }

  /** Returns null unless buffer has, at index, the header of a frame written at position. */
  static @Nullable FrameHeader decodeFrameHeader(
      ByteBuffer buffer, int index, Segment segment, long position) {
    if (buffer.getInt(index) != FRAME_MAGIC) {
      return null;
    }
    ByteBuffer fields = buffer.slice(index + Integer.BYTES, FRAME_HEADER_BYTES - Integer.BYTES);
    var header = new FrameHeader(fields.getInt(), fields.getInt(), fields.getLong());
    return fields.getInt() == computeChecksum(header, segment, position) ? header : null;
  }

  /** Returns whether every byte is right in the payload of the frame at position in segment. */
  static boolean isPayloadIntact(
      ByteBuffer payload, FrameHeader header, Segment segment, long position) {
    return segment.hasRecordHeaders()
        ? new RecordCodec().areRecordsIntact(payload, segment, position + FRAME_HEADER_BYTES)
        : computeChecksum(payload) == header.payloadChecksum();
  }

  static int computeChecksum(ByteBuffer bytes) {
    var checksum = new CRC32C();
    checksum.update(bytes.duplicate());
    return (int) checksum.getValue();
  }

  private static int computeChecksum(FrameHeader header, Segment segment, long position) {
    var fields = ByteBuffer.allocate(5 * Long.BYTES);
    fields.putLong(segment.sequence).putLong(segment.salt).putLong(position);
    fields.putInt(header.payloadBytes()).putInt(header.payloadChecksum());
    return computeChecksum(fields.putLong(header.oldestSequence()).flip());
  }
}
