package io.cedarleaf.tx.storage.wal;

import static io.cedarleaf.tx.storage.wal.LogFormat.FRAME_HEADER_BYTES;
import static io.cedarleaf.tx.storage.wal.LogFormat.RECORD_HEADER_BYTES;
import static java.util.Objects.requireNonNull;

import io.cedarleaf.tx.storage.proto.LogRecord;
import java.nio.ByteBuffer;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Records that become durable together, in a reused buffer. The loop fills a frame, then hands it
 * to the writer, which adds the checksums.
 */
final class Frame {
  private static final int MAX_REUSED_BUFFER_BYTES = 2 << 20;
  private static final int INITIAL_BUFFER_BYTES = 8 << 10;

  private ByteBuffer reusedBuffer = ByteBuffer.allocate(INITIAL_BUFFER_BYTES);

  /** reusedBuffer, unless the frame is too large for it. Its position is the records' end. */
  private ByteBuffer buffer = reusedBuffer;

  private @Nullable Segment segment;
  private long position;
  private long oldestSequence;

  /** Discards the previous records, and starts a frame at the end of segment. */
  void startFrame(Segment segment) {
    this.segment = segment;
    position = segment.sizeBytes;
    buffer = reusedBuffer.clear().position(FRAME_HEADER_BYTES);
  }

  /** Frees the memory of a frame that was too large for reusedBuffer. */
  void releaseBuffer() {
    buffer = reusedBuffer;
  }

  Segment getSegment() {
    return requireNonNull(segment);
  }

  long getPosition() {
    return position;
  }

  /** Returns the position in the segment at which the next record starts. */
  long getEndPosition() {
    return position + buffer.position();
  }

  int getPayloadBytes() {
    return buffer.position() - FRAME_HEADER_BYTES;
  }

  void addRecord(LogRecord record) {
    byte[] body = record.toByteArray();
    int start = startRecord(body.length);
    buffer.put(body);
    finishRecord(start);
  }

  /** Adds the LogRecord of an entry with data, without building that message. */
  void addEntry(int group, long index, long term, DirectBuffer data, int offset, int length) {
    int start = startRecord(LogFormat.MAX_ENTRY_PREFIX_BYTES + length);
    LogFormat.encodeEntryPrefix(buffer, group, index, term, length);
    data.getBytes(offset, buffer, length);
    finishRecord(start);
  }

  void finishFrame(long oldestSequence) {
    this.oldestSequence = oldestSequence;
    getSegment().sizeBytes += LogFormat.getFrameBytes(getPayloadBytes());
  }

  /** Returns the bytes to write. */
  ByteBuffer encodeFrame() {
    LogFormat.completeFrame(buffer, getSegment(), position, oldestSequence);
    return buffer.flip();
  }

  private int startRecord(int maxBodyBytes) {
    int start = buffer.position();
    int requiredBytes =
        Math.addExact(start, RECORD_HEADER_BYTES + maxBodyBytes + LogFormat.FRAME_ALIGNMENT);
    if (requiredBytes > MAX_REUSED_BUFFER_BYTES && requiredBytes > buffer.capacity()) {
      buffer = ByteBuffer.allocate(Math.addExact(requiredBytes, start / 2)).put(buffer.flip());
    } else if (requiredBytes > buffer.capacity()) {
      reusedBuffer =
          ByteBuffer.allocateDirect(Math.min(2 * requiredBytes, MAX_REUSED_BUFFER_BYTES));
      buffer = reusedBuffer.put(buffer.flip());
    }
    buffer.position(start + RECORD_HEADER_BYTES);
    return start;
  }

  private void finishRecord(int start) {
    buffer.putInt(start, buffer.position() - start - RECORD_HEADER_BYTES);
  }
}
