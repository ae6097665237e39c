package io.cedarleaf.tx.storage;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.util.zip.CRC32C;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** A reusable view of the bytes of a value or a log entry. */
public final class ValueSlice {
  /** The log position of bytes that this node's write-ahead log is not known to hold. */
  public static final long NO_LOG_POSITION = 0;

  private static final DirectBuffer EMPTY_BUFFER = new UnsafeBuffer(new byte[0]);

  private DirectBuffer buffer = EMPTY_BUFFER;
  private int offset;
  private int length;
  private long logPosition;

  /** Returns a slice that owns its memory. */
  public static ValueSlice copyOf(ByteString value) {
    var buffer = new UnsafeBuffer(value.toByteArray());
    return new ValueSlice().wrap(buffer, 0, value.size(), NO_LOG_POSITION);
  }

  /** logPosition is where the write-ahead log holds the same bytes, or NO_LOG_POSITION. */
  public ValueSlice wrap(DirectBuffer buffer, int offset, int length, long logPosition) {
    this.buffer = buffer;
    this.offset = offset;
    this.length = length;
    this.logPosition = logPosition;
    return this;
  }

  public DirectBuffer getBuffer() {
    return buffer;
  }

  public int getOffset() {
    return offset;
  }

  public int getLength() {
    return length;
  }

  public long getLogPosition() {
    return logPosition;
  }

  /** Returns the CRC-32C of the bytes. */
  int computeChecksum(CRC32C checksum, byte[] scratch) {
    checksum.reset();
    for (int start = 0; start < length; start += scratch.length) {
      int pieceBytes = Math.min(scratch.length, length - start);
      buffer.getBytes(offset + start, scratch, 0, pieceBytes);
      checksum.update(scratch, 0, pieceBytes);
    }
    return (int) checksum.getValue();
  }

  public ByteString toByteString() {
    byte[] bytes = new byte[length];
    buffer.getBytes(offset, bytes);
    return UnsafeByteOperations.unsafeWrap(bytes);
  }
}
