package io.cedarleaf.tx.server.frame;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** Encodes one frame after another, each into a pooled buffer. */
public final class FrameWriter {
  /** The interval of a frame that stays within a node. */
  public static final int NO_INTERVAL = -1;

  private static final int MIN_CAPACITY_BYTES = 512;
  private static final int MAX_INITIAL_CAPACITY_BYTES = 32 << 10;

  private final ByteBufAllocator allocator;
  private final UnsafeBuffer body = new UnsafeBuffer();
  private @Nullable ByteBuf frame;
  private int initialCapacityBytes = MIN_CAPACITY_BYTES;
  private boolean toEachProcess;

  public FrameWriter(ByteBufAllocator allocator) {
    this.allocator = allocator;
  }

  public boolean isEmpty() {
    return frame == null;
  }

  public int getSizeBytes() {
    return frame == null ? 0 : frame.writerIndex();
  }

  /**
   * Adds a record for loop {@code target % loopCount}. Returns its uninitialized body, which is
   * valid until the next call.
   */
  public MutableDirectBuffer reserveRecord(RecordKind kind, int target, int length) {
    return appendRecord(kind.getCode(), target, FrameLayout.RECORD_HEADER_BYTES, length);
  }

  /** Like {@link #reserveRecord}, with the fields of a {@link RecordRoute}. */
  public MutableDirectBuffer reserveRoutedRecord(
      RecordKind kind, int target, int length, int originId, int destinationId, int flags) {
    int code = kind.getCode() | FrameLayout.ROUTED_BIT;
    MutableDirectBuffer result =
        appendRecord(code, target, FrameLayout.ROUTED_HEADER_BYTES, length);
    int offset = getSizeBytes() - length - FrameLayout.ROUTED_HEADER_BYTES;
    requireNonNull(frame)
        .setInt(offset + FrameLayout.ROUTE_ORIGIN_OFFSET, originId)
        .setInt(offset + FrameLayout.ROUTE_DESTINATION_OFFSET, destinationId)
        .setByte(offset + FrameLayout.ROUTE_FLAGS_OFFSET, flags);
    return result;
  }

  /** Adds the current record of reader. If it has a route, routeFlags replace its flags. */
  public void copyRecord(FrameReader reader, int routeFlags) {
    int length = reader.getBody().capacity();
    MutableDirectBuffer copy =
        reader.isRouted()
            ? reserveRoutedRecord(
                reader.getKind(),
                reader.getTarget(),
                length,
                reader.getOriginNodeId(),
                reader.getDestinationNodeId(),
                routeFlags)
            : reserveRecord(reader.getKind(), reader.getTarget(), length);
    copy.putBytes(0, reader.getBody(), 0, length);
  }

  private MutableDirectBuffer appendRecord(int code, int target, int headerBytes, int length) {
    if (frame == null) {
      frame =
          allocator
              .buffer(
                  Math.max(initialCapacityBytes, FrameLayout.HEADER_BYTES + headerBytes + length))
              .writerIndex(FrameLayout.HEADER_BYTES);
    }
    int offset = frame.writerIndex();
    int bodyOffset = offset + headerBytes;
    frame
        .ensureWritable(headerBytes + length)
        .setByte(offset + FrameLayout.RECORD_KIND_OFFSET, code)
        .setInt(offset + FrameLayout.RECORD_TARGET_OFFSET, target)
        .setInt(offset + FrameLayout.RECORD_LENGTH_OFFSET, length)
        .writerIndex(bodyOffset + length);
    FrameLayout.wrapRange(body, frame, bodyOffset, length);
    return body;
  }

  /** Releases the unfinished frame, if there is one. */
  public void discardFrame() {
    if (frame != null) {
      frame.release();
      frame = null;
    }
  }

  /** Has the frame sent on both connections to its node, which may lead to different processes. */
  public void markToEachProcess() {
    toEachProcess = true;
  }

  /**
   * Returns the frame, which must have a record, and which the caller must release.
   *
   * @param intervalMicros the least time that the sender asks for between frames to it
   */
  public ByteBuf finishFrame(int sourceNodeId, int intervalMicros) {
    ByteBuf result = requireNonNull(frame);
    result
        .setInt(0, result.writerIndex() - FrameLayout.PREFIX_BYTES)
        .setInt(FrameLayout.SOURCE_NODE_OFFSET, sourceNodeId)
        .setInt(FrameLayout.INTERVAL_OFFSET, intervalMicros)
        .setBoolean(FrameLayout.TO_EACH_PROCESS_OFFSET, toEachProcess);
    // Growth copies the frame, so the capacity follows the largest recent size.
    initialCapacityBytes =
        Math.clamp(
            Math.max(2L * result.writerIndex(), initialCapacityBytes * 15 / 16),
            MIN_CAPACITY_BYTES,
            MAX_INITIAL_CAPACITY_BYTES);
    frame = null;
    toEachProcess = false;
    return result;
  }
}
