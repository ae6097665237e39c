package io.cedarleaf.tx.storage.wal;

import static io.cedarleaf.tx.storage.wal.LogFormat.FRAME_HEADER_BYTES;
import static io.cedarleaf.tx.storage.wal.LogFormat.SEGMENT_HEADER_BYTES;

import io.cedarleaf.tx.storage.file.FileCheck;
import io.cedarleaf.tx.storage.wal.LogFormat.FrameHeader;
import java.io.IOException;
import java.nio.ByteBuffer;

/** Verifies the header of segment and its frames below sizeBytes, which must be durable. */
record SegmentVerifier(SegmentFiles files, Segment segment, long sizeBytes)
    implements FileCheck.Verifier {
  @Override
  public long verifyBytes(long offset, ByteBuffer buffer) throws IOException {
    if (offset == 0) {
      // mutation scrub-deleted-segment: replace condition with `false`
      if (!files.hasFile(segment)) {
        throw new CorruptLogException("the file has been deleted");
      }
      if (LogFormat.decodeSegmentHeader(readBytes(0, SEGMENT_HEADER_BYTES, buffer)) == null) {
        throw new CorruptLogException("the header is damaged");
      }
      return SEGMENT_HEADER_BYTES;
    }
    FrameHeader first = decodeHeader(readBytes(offset, FRAME_HEADER_BYTES, buffer), 0, offset);
    long length = Math.min(buffer.capacity(), sizeBytes - offset);
    ByteBuffer bytes =
        readBytes(
            offset, (int) Math.max(length, LogFormat.getFrameBytes(first.payloadBytes())), buffer);
    int index = 0;
    while (index + FRAME_HEADER_BYTES <= bytes.limit()) {
      FrameHeader header = decodeHeader(bytes, index, offset + index);
      int endIndex = index + LogFormat.getFrameBytes(header.payloadBytes());
      if (endIndex > bytes.limit()) {
        break;
      }
      ByteBuffer payload = bytes.slice(index + FRAME_HEADER_BYTES, header.payloadBytes());
      if (!LogFormat.isPayloadIntact(payload, header, segment, offset + index)) {
        throw new CorruptLogException("a frame is damaged at position=" + (offset + index));
      }
      index = endIndex;
    }
    return offset + index;
  }

  private FrameHeader decodeHeader(ByteBuffer bytes, int index, long position) throws IOException {
    FrameHeader header = LogFormat.decodeFrameHeader(bytes, index, segment, position);
    if (header == null) {
      throw new CorruptLogException("a frame header is damaged at position=" + position);
    }
    return header;
  }

  private ByteBuffer readBytes(long position, int length, ByteBuffer buffer) throws IOException {
    ByteBuffer bytes = FileCheck.reserveBytes(buffer, length);
    segment.getFile().read(position, bytes);
    return bytes.flip();
  }
}
