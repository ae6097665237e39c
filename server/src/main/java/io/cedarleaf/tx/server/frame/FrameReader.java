package io.cedarleaf.tx.server.frame;

import static com.google.common.base.Preconditions.checkArgument;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.Objects;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Iterates over the records of a frame, in place. */
public final class FrameReader {
  private final UnsafeBuffer body = new UnsafeBuffer();
  private ByteBuf frame = Unpooled.EMPTY_BUFFER;
  private RecordKind kind = RecordKind.RAFT;
  private int target;
  private boolean routed;
  private int recordOffset;
  private int nextOffset;

  /** Moves before the first record of newFrame, which spans index 0 to its writer index. */
  public void wrapFrame(ByteBuf newFrame) {
    checkArgument(
        newFrame.writerIndex() >= FrameLayout.HEADER_BYTES,
        "a frame of length=%s has no header",
        newFrame.writerIndex());
    frame = newFrame;
    nextOffset = FrameLayout.HEADER_BYTES;
  }

  public int getSourceNodeId() {
    return frame.getInt(FrameLayout.SOURCE_NODE_OFFSET);
  }

  /** See {@link FrameWriter#finishFrame}. */
  public int getIntervalMicros() {
    return frame.getInt(FrameLayout.INTERVAL_OFFSET);
  }

  /** See {@link FrameWriter#markToEachProcess}. */
  public boolean isToEachProcess() {
    return frame.getBoolean(FrameLayout.TO_EACH_PROCESS_OFFSET);
  }

  /** Moves to the next record. Returns false if there is none. */
  public boolean readRecord() {
    if (nextOffset == frame.writerIndex()) {
      return false;
    }
    recordOffset = nextOffset;
    int code = frame.getByte(recordOffset + FrameLayout.RECORD_KIND_OFFSET);
    routed = (code & FrameLayout.ROUTED_BIT) != 0;
    int bodyOffset =
        recordOffset + (routed ? FrameLayout.ROUTED_HEADER_BYTES : FrameLayout.RECORD_HEADER_BYTES);
    int length = frame.getInt(nextOffset + FrameLayout.RECORD_LENGTH_OFFSET);
    Objects.checkFromIndexSize(bodyOffset, length, frame.writerIndex());
    kind = RecordKind.fromCode((byte) (code & ~FrameLayout.ROUTED_BIT));
    target = frame.getInt(nextOffset + FrameLayout.RECORD_TARGET_OFFSET);
    FrameLayout.wrapRange(body, frame, bodyOffset, length);
    nextOffset = bodyOffset + length;
    return true;
  }

  /** Returns the index of the record's header in the frame. */
  public int getRecordOffset() {
    return recordOffset;
  }

  public RecordKind getKind() {
    return kind;
  }

  /** Returns a group, or the loop index of a reply. */
  public int getTarget() {
    return target;
  }

  /** Returns whether the record has a {@link RecordRoute}. */
  public boolean isRouted() {
    return routed;
  }

  /** Returns the node that created the record, which for a routed one need not be the source. */
  public int getOriginNodeId() {
    return routed
        ? frame.getInt(recordOffset + FrameLayout.ROUTE_ORIGIN_OFFSET)
        : getSourceNodeId();
  }

  /** Requires a routed record. */
  public int getDestinationNodeId() {
    return frame.getInt(recordOffset + FrameLayout.ROUTE_DESTINATION_OFFSET);
  }

  /** Returns 0 for a record without a route. */
  public int getRouteFlags() {
    return routed ? frame.getByte(recordOffset + FrameLayout.ROUTE_FLAGS_OFFSET) : 0;
  }

  /** Returns a view that is valid until the next record is read or the frame is released. */
  public DirectBuffer getBody() {
    return body;
  }

  /** Throws unless checkedFrame consists of a header and whole records. */
  public void validateFrame(ByteBuf checkedFrame) {
    wrapFrame(checkedFrame);
    while (readRecord()) {
      checkArgument(
          !routed || (getOriginNodeId() >= 0 && getDestinationNodeId() >= 0),
          "a route has a negative node ID");
    }
  }
}
