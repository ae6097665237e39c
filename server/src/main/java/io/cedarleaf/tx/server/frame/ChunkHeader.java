package io.cedarleaf.tx.server.frame;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.ByteOrder.BIG_ENDIAN;

import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;

/**
 * The start of a record of kind CHUNK. The rest is a part of a frame that has one large record.
 *
 * @param loopIndex the sending loop
 * @param position of the chunk's first byte, among all that this loop has sent to the node
 * @param offset of that byte in the frame
 * @param frameBytes the size of the whole frame
 * @param sentNanos by the sender's monotonic clock
 */
public record ChunkHeader(
    int loopIndex, long position, int offset, int frameBytes, long sentNanos) {
  private static final int POSITION_OFFSET = 4;
  private static final int OFFSET_OFFSET = 12;
  private static final int FRAME_BYTES_OFFSET = 16;
  private static final int SENT_NANOS_OFFSET = 20;
  public static final int SIZE_BYTES = 28;

  public static ChunkHeader readHeader(DirectBuffer body) {
    checkArgument(
        body.capacity() >= SIZE_BYTES, "a chunk of length=%s has no header", body.capacity());
    return new ChunkHeader(
        body.getInt(0, BIG_ENDIAN),
        body.getLong(POSITION_OFFSET, BIG_ENDIAN),
        body.getInt(OFFSET_OFFSET, BIG_ENDIAN),
        body.getInt(FRAME_BYTES_OFFSET, BIG_ENDIAN),
        body.getLong(SENT_NANOS_OFFSET, BIG_ENDIAN));
  }

  public void writeHeader(MutableDirectBuffer body) {
    body.putInt(0, loopIndex, BIG_ENDIAN);
    body.putLong(POSITION_OFFSET, position, BIG_ENDIAN);
    body.putInt(OFFSET_OFFSET, offset, BIG_ENDIAN);
    body.putInt(FRAME_BYTES_OFFSET, frameBytes, BIG_ENDIAN);
    body.putLong(SENT_NANOS_OFFSET, sentNanos, BIG_ENDIAN);
  }

  /** Returns a number that is equal for all chunks of one frame. */
  public long getFramePosition() {
    return position - offset;
  }
}
