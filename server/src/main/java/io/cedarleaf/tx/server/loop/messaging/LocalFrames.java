package io.cedarleaf.tx.server.loop.messaging;

import io.cedarleaf.tx.raft.ProtoBuffers;
import io.cedarleaf.tx.server.frame.FrameReader;
import io.cedarleaf.tx.server.frame.FrameWriter;
import io.cedarleaf.tx.server.frame.RecordKind;
import io.cedarleaf.tx.server.loop.context.LoopComponent;
import io.cedarleaf.tx.server.loop.context.LoopContext;
import io.cedarleaf.tx.server.loop.context.LoopEnvironment;
import io.cedarleaf.tx.server.loop.context.LoopEvent;
import io.cedarleaf.tx.server.loop.context.LoopIdentity;
import io.cedarleaf.tx.server.proto.LinkMessage;
import io.netty.buffer.ByteBuf;
import java.util.Arrays;
import org.agrona.MutableDirectBuffer;

/** Collects records from one source node into one frame for each loop of this node. */
public final class LocalFrames implements LoopComponent {
  private final LoopContext context;
  private final LoopIdentity identity;
  private final LoopEnvironment environment;
  private final FrameWriter[] frames;

  public LocalFrames(LoopContext context, LoopEnvironment environment) {
    this.context = context;
    this.environment = environment;
    identity = context.getIdentity();
    frames = new FrameWriter[identity.loopCount()];
    Arrays.setAll(frames, _ -> new FrameWriter(environment.getFrameAllocator()));
  }

  /** Adds a record, and returns its body, which the caller must fill before the next call. */
  public MutableDirectBuffer reserveRecord(RecordKind kind, int target, int length) {
    return frames[identity.getLoopIndexOf(target)].reserveRecord(kind, target, length);
  }

  /** Adds the current record of reader. */
  void copyRecord(FrameReader reader) {
    frames[identity.getLoopIndexOf(reader.getTarget())].copyRecord(reader, reader.getRouteFlags());
  }

  public void sendToEachLoop(LinkMessage message) {
    for (int loopIndex = 0; loopIndex < frames.length; loopIndex++) {
      ProtoBuffers.writeMessage(
          message, reserveRecord(RecordKind.LINK, loopIndex, message.getSerializedSize()), 0);
    }
  }

  public boolean hasOwnFrame() {
    return !frames[identity.loopIndex()].isEmpty();
  }

  /** Returns what this loop has sent to itself. The caller must release it. */
  public ByteBuf takeOwnFrame() {
    return frames[identity.loopIndex()].finishFrame(identity.nodeId(), FrameWriter.NO_INTERVAL);
  }

  /** Releases the frames that a stopped loop has not delivered. */
  @Override
  public void close() {
    Arrays.stream(frames).forEach(FrameWriter::discardFrame);
  }

  public void sendSiblingFrames(int sourceNodeId) {
    for (int loopIndex = 0; loopIndex < frames.length; loopIndex++) {
      if (loopIndex != identity.loopIndex() && !frames[loopIndex].isEmpty()) {
        context.countEvent(LoopEvent.FRAME_ROUTED_TO_SIBLING);
        environment.sendToLoop(
            loopIndex, frames[loopIndex].finishFrame(sourceNodeId, FrameWriter.NO_INTERVAL));
      }
    }
  }
}
