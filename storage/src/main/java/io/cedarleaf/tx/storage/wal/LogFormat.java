package io.cedarleaf.tx.storage.wal;

import static com.google.protobuf.CodedOutputStream.computeInt64Size;
import static com.google.protobuf.WireFormat.WIRETYPE_LENGTH_DELIMITED;
import static com.google.protobuf.WireFormat.WIRETYPE_VARINT;

import io.cedarleaf.tx.raft.proto.Entry;
import io.cedarleaf.tx.storage.proto.LogRecord;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** The byte layout of segments, frames and records; see docs/storage.md. */
final class LogFormat {
  static final int SEGMENT_HEADER_BYTES = 40;
  static final int FRAME_HEADER_BYTES = 24;
  static final int FRAME_ALIGNMENT = 8;
  static final int RECORD_HEADER_BYTES = 8;

  /** Five tags and their varints. */
  static final int MAX_ENTRY_PREFIX_BYTES = 5 * 11;

  private static final long SEGMENT_MAGIC = 0x4345444152_57414CL; // "CEDARWAL"
  private static final int FRAME_MAGIC = 0xF7A3E001;
  private static final int FORMAT_VERSION = 4;
  private static final int MIN_END_FILE_VERSION = 4;

  /** Later versions only add fields to LogRecord, and the {@link LogEndFile}. */
  private static final int MIN_FORMAT_VERSION = 1;

  /** oldestSequence is the oldest segment that the log needs once this frame is durable. */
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
    segment.requiresEndFile = version >= MIN_END_FILE_VERSION;
    return segment;
  }

  static LogRecord.Builder createRecord(int group) {
    return LogRecord.newBuilder().setGroup(group);
  }

  static LogRecord.Builder createRelease(int group, long lastIndex, long lastTerm) {
    // mutation repair-log-outlives-store: delete `.setReleasedTerm(lastTerm)`
    return createRecord(group).setReleasedIndex(lastIndex).setReleasedTerm(lastTerm);
  }

  static int getRecordBytes(LogRecord record) {
    return RECORD_HEADER_BYTES + record.getSerializedSize();
  }

  static int getFrameBytes(int payloadBytes) {
    return FRAME_HEADER_BYTES + Math.ceilDiv(payloadBytes, FRAME_ALIGNMENT) * FRAME_ALIGNMENT;
  }

  /**
   * Appends what precedes the data in the serialized LogRecord of an entry, byte for byte. index
   * and term must be positive.
   */
  static void encodeEntryPrefix(
      ByteBuffer buffer, int group, long index, long term, int dataBytes) {
    int entryBytes =
        computeInt64Size(Entry.INDEX_FIELD_NUMBER, index)
            + computeInt64Size(Entry.TERM_FIELD_NUMBER, term)
            + computeInt64Size(Entry.DATA_FIELD_NUMBER, dataBytes)
            + dataBytes;
    if (group != 0) {
      encodeField(buffer, LogRecord.GROUP_FIELD_NUMBER, WIRETYPE_VARINT, group);
    }
    encodeField(buffer, LogRecord.ENTRY_FIELD_NUMBER, WIRETYPE_LENGTH_DELIMITED, entryBytes);
    encodeField(buffer, Entry.INDEX_FIELD_NUMBER, WIRETYPE_VARINT, index);
    encodeField(buffer, Entry.TERM_FIELD_NUMBER, WIRETYPE_VARINT, term);
    encodeField(buffer, Entry.DATA_FIELD_NUMBER, WIRETYPE_LENGTH_DELIMITED, dataBytes);
  }

  /** Adds the checksums, the header and the padding to the frame that ends at buffer's position. */
  static void completeFrame(
      ByteBuffer buffer, Segment segment, long position, long oldestSequence) {
    int end = buffer.position();
    var checksum = new CRC32C();
    for (int start = FRAME_HEADER_BYTES; start < end; start = buffer.position()) {
      int bodyStart = start + RECORD_HEADER_BYTES;
      checksum.reset();
      checksum.update(buffer.limit(bodyStart + buffer.getInt(start)).position(bodyStart));
      buffer.limit(buffer.capacity()).putInt(start + Integer.BYTES, (int) checksum.getValue());
    }
    int payloadBytes = end - FRAME_HEADER_BYTES;
    int payloadChecksum = computeChecksum(buffer.slice(FRAME_HEADER_BYTES, payloadBytes));
    var header = new FrameHeader(payloadBytes, payloadChecksum, oldestSequence);
    buffer.rewind().putInt(FRAME_MAGIC).putInt(payloadBytes).putInt(payloadChecksum);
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

  /** Consumes the next record of buffer. Returns null if it is damaged. */
  static @Nullable LogRecord decodeRecord(ByteBuffer buffer) throws IOException {
    if (buffer.remaining() < RECORD_HEADER_BYTES) {
      return null;
    }
    int length = buffer.getInt();
    int checksum = buffer.getInt();
    if (length <= 0 || length > buffer.remaining()) {
      return null;
    }
    ByteBuffer body = buffer.slice(buffer.position(), length);
    buffer.position(buffer.position() + length);
    return computeChecksum(body) == checksum ? LogRecord.parseFrom(body) : null;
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

  /** Appends a one-byte tag, and value or a length as a varint. */
  private static void encodeField(ByteBuffer buffer, int fieldNumber, int wireType, long value) {
    buffer.put((byte) ((fieldNumber << 3) | wireType));
    for (; (value & ~0x7FL) != 0; value >>>= 7) {
      buffer.put((byte) (value | 0x80));
    }
    buffer.put((byte) value);
  }
}
