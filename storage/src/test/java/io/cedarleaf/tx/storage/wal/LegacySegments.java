package io.cedarleaf.tx.storage.wal;

import static io.cedarleaf.tx.storage.wal.LogFormat.FRAME_HEADER_BYTES;
import static io.cedarleaf.tx.storage.wal.LogFormat.SEGMENT_HEADER_BYTES;
import static java.util.Objects.requireNonNull;

import com.google.protobuf.CodedOutputStream;
import io.cedarleaf.tx.storage.file.LogDirectory.LogFile;
import io.cedarleaf.tx.storage.proto.LogRecord;
import io.cedarleaf.tx.storage.wal.LogFormat.FrameHeader;
import java.io.IOException;
import java.nio.ByteBuffer;

/** Rewrites a segment in a format without record headers. Each record keeps its position. */
final class LegacySegments {
  /** An unknown field of LogRecord. Its tag and its length take PADDING_PREFIX_BYTES. */
  private static final int PADDING_FIELD_NUMBER = 100;

  private static final int PADDING_PREFIX_BYTES = 3;

  private LegacySegments() {}

  static void convertSegment(LogFile file, int formatVersion) throws IOException {
    var bytes = ByteBuffer.allocate((int) file.getSize());
    file.read(0, bytes.duplicate());
    Segment segment = requireNonNull(LogFormat.decodeSegmentHeader(bytes.duplicate()));
    int checkedBytes = SEGMENT_HEADER_BYTES - Integer.BYTES;
    bytes.putInt(Long.BYTES, formatVersion);
    bytes.putInt(checkedBytes, LogFormat.computeChecksum(bytes.slice(0, checkedBytes)));
    for (int position = SEGMENT_HEADER_BYTES; position + FRAME_HEADER_BYTES <= bytes.limit(); ) {
      FrameHeader header = LogFormat.decodeFrameHeader(bytes, position, segment, position);
      if (header == null) {
        break;
      }
      convertFrame(bytes, segment, position, header);
      position += LogFormat.getFrameBytes(header.payloadBytes());
    }
    file.write(0, bytes);
  }

  private static void convertFrame(
      ByteBuffer bytes, Segment segment, int position, FrameHeader header) throws IOException {
    int start = position + FRAME_HEADER_BYTES;
    for (int offset = start; offset < start + header.payloadBytes(); ) {
      StoredRecord record =
          requireNonNull(new RecordCodec().decodeRecord(bytes, offset, segment, offset));
      encodeRecord(record.content().toBuilder(), bytes.slice(offset, record.sizeBytes()));
      offset += record.sizeBytes();
    }
    int payloadChecksum = LogFormat.computeChecksum(bytes.slice(start, header.payloadBytes()));
    var fields = ByteBuffer.allocate(5 * Long.BYTES);
    fields.putLong(segment.sequence).putLong(segment.salt).putLong(position);
    fields.putInt(header.payloadBytes()).putInt(payloadChecksum).putLong(header.oldestSequence());
    bytes.putInt(position + 2 * Integer.BYTES, payloadChecksum);
    bytes.putInt(start - Integer.BYTES, LogFormat.computeChecksum(fields.flip()));
  }

  private static void encodeRecord(LogRecord.Builder content, ByteBuffer target)
      throws IOException {
    if (content.hasEntry()) {
      content.getEntryBuilder().clearDataChecksum();
    }
    ByteBuffer body = target.slice(2 * Integer.BYTES, target.limit() - 2 * Integer.BYTES);
    var output = CodedOutputStream.newInstance(body.duplicate());
    content.build().writeTo(output);
    output.writeByteArray(
        PADDING_FIELD_NUMBER, new byte[output.spaceLeft() - PADDING_PREFIX_BYTES]);
    target.putInt(body.limit()).putInt(LogFormat.computeChecksum(body));
  }
}
