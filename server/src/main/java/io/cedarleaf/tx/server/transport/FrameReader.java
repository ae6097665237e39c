package io.cedarleaf.tx.server.transport;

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

  /** Moves to the next record. Returns false if there is none. */
  public boolean readRecord() {
    if (nextOffset == frame.writerIndex()) {
      return false;
    }
    int bodyOffset = nextOffset + FrameLayout.RECORD_HEADER_BYTES;
    int length = frame.getInt(nextOffset + FrameLayout.RECORD_LENGTH_OFFSET);
    Objects.checkFromIndexSize(bodyOffset, length, frame.writerIndex());
    kind = RecordKind.fromCode(frame.getByte(nextOffset + FrameLayout.RECORD_KIND_OFFSET));
    target = frame.getInt(nextOffset + FrameLayout.RECORD_TARGET_OFFSET);
    FrameLayout.wrapRange(body, frame, bodyOffset, length);
    nextOffset = bodyOffset + length;
    return true;
  }

  public RecordKind getKind() {
    return kind;
  }

  /** Returns a group, or the loop index of a reply. */
  public int getTarget() {
    return target;
  }

  /** Returns a view that is valid until the next record is read or the frame is released. */
  public DirectBuffer getBody() {
    return body;
  }

  /** Throws unless checkedFrame consists of a header and whole records of known kinds. */
  void validateFrame(ByteBuf checkedFrame) {
    wrapFrame(checkedFrame);
    while (readRecord()) {}
  }
}
