package io.cedarleaf.tx.storage.wal;

import com.google.protobuf.CodedOutputStream;
import io.cedarleaf.tx.storage.proto.LogRecord;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** The byte layout of segments, frames and records; see docs/storage.md. */
final class LogFormat {
  static final int SEGMENT_HEADER_BYTES = 40;
  static final int FRAME_HEADER_BYTES = 24;
  static final int FRAME_ALIGNMENT = 8;
  static final int RECORD_HEADER_BYTES = 8;

  private static final long SEGMENT_MAGIC = 0x4345444152_57414CL; // "CEDARWAL"
  private static final int FRAME_MAGIC = 0xF7A3E001;
  private static final int FORMAT_VERSION = 2;

  /** Version 2 only adds fields to LogRecord. */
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
    return new Segment(header.getLong(), header.getLong(), header.getLong());
  }

  static int getRecordBytes(LogRecord record) {
    return RECORD_HEADER_BYTES + record.getSerializedSize();
  }

  static int getFrameBytes(int payloadBytes) {
    return FRAME_HEADER_BYTES + Math.ceilDiv(payloadBytes, FRAME_ALIGNMENT) * FRAME_ALIGNMENT;
  }

  /** Writes frame, with its padding, from index 0 of buffer and leaves buffer ready for reading. */
  static void encodeFrame(Frame frame, ByteBuffer buffer) throws IOException {
    buffer.clear().position(FRAME_HEADER_BYTES);
    encodeRecords(frame.records, buffer);
    int checksum = computeChecksum(buffer.slice(FRAME_HEADER_BYTES, frame.payloadBytes));
    var header = new FrameHeader(frame.payloadBytes, checksum, frame.oldestSequence);
    buffer.put(new byte[getFrameBytes(frame.payloadBytes) - buffer.position()]).flip();
    buffer.putInt(FRAME_MAGIC).putInt(frame.payloadBytes).putInt(checksum);
    buffer.putLong(frame.oldestSequence);
    buffer.putInt(computeChecksum(header, frame.segment, frame.position)).rewind();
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

  private static void encodeRecords(List<LogRecord> records, ByteBuffer buffer) throws IOException {
    for (LogRecord record : records) {
      int length = record.getSerializedSize();
      ByteBuffer body = buffer.slice(buffer.position() + RECORD_HEADER_BYTES, length);
      var output = CodedOutputStream.newInstance(body);
      record.writeTo(output);
      output.flush();
      buffer.putInt(length).putInt(computeChecksum(body.rewind()));
      buffer.position(buffer.position() + length);
    }
  }
}
