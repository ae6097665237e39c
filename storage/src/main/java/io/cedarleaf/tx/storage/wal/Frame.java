package io.cedarleaf.tx.storage.wal;

import static io.cedarleaf.tx.storage.wal.LogFormat.FRAME_HEADER_BYTES;
import static java.util.Objects.requireNonNull;

import io.cedarleaf.tx.raft.LogEntry;
import io.cedarleaf.tx.storage.proto.LogRecord;
import java.nio.ByteBuffer;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Records that become durable together, in a reused buffer. The loop fills a frame, then hands it
 * to the writer, which adds the frame header.
 */
final class Frame {
  private static final int MAX_REUSED_BUFFER_BYTES = 2 << 20;
  private static final int INITIAL_BUFFER_BYTES = 8 << 10;

  private final RecordCodec codec = new RecordCodec();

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

  /** Returns the size of the record. */
  int addRecord(LogRecord record) {
    int group = record.getGroup();
    boolean isCopy = record.hasCopiedEntry();
    if (isCopy || record.hasEntry()) {
      LogEntry entry = LogEntry.fromProto(isCopy ? record.getCopiedEntry() : record.getEntry());
      RecordType type = RecordType.getEntryType(entry.getKind(), isCopy);
      return addRecord(
          group, type, entry.getIndex(), entry.getTerm(), entry.getChecksum(), entry.getBody());
    }
    var body = new UnsafeBuffer(record.toBuilder().clearGroup().build().toByteArray());
    return addRecord(group, RecordType.STATE, 0, 0, codec.computeStateChecksum(body), body);
  }

  /** Like the other addRecord, without building a message. */
  int addRecord(
      int group, RecordType type, long index, long term, int checksum, DirectBuffer body) {
    int recordBytes = RecordCodec.HEADER_BYTES + body.capacity();
    reserveBytes(recordBytes);
    long recordPosition = getEndPosition();
    RecordCodec.appendHeaderFields(buffer, body.capacity(), group, type, index, term, checksum);
    codec.appendHeaderChecksum(buffer, getSegment(), recordPosition);
    body.getBytes(0, buffer, body.capacity());
    return recordBytes;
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

  private void reserveBytes(int recordBytes) {
    int start = buffer.position();
    int requiredBytes = Math.addExact(start, recordBytes + LogFormat.FRAME_ALIGNMENT);
    if (requiredBytes > MAX_REUSED_BUFFER_BYTES && requiredBytes > buffer.capacity()) {
      buffer = ByteBuffer.allocate(Math.addExact(requiredBytes, start / 2)).put(buffer.flip());
    } else if (requiredBytes > buffer.capacity()) {
      reusedBuffer =
          ByteBuffer.allocateDirect(Math.min(2 * requiredBytes, MAX_REUSED_BUFFER_BYTES));
      buffer = reusedBuffer.put(buffer.flip());
    }
  }
}
