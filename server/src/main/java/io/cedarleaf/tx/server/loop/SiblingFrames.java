package io.cedarleaf.tx.server.loop;

import io.cedarleaf.tx.server.proto.Frame;
import org.jspecify.annotations.Nullable;

/** Collects messages from one source node into one frame for each other loop of this node. */
final class SiblingFrames {
  private final LoopContext context;
  private final LoopEnvironment environment;
  private final Frame.@Nullable Builder[] frames;

  SiblingFrames(LoopContext context, LoopEnvironment environment) {
    this.context = context;
    this.environment = environment;
    this.frames = new Frame.Builder[context.getIdentity().loopCount()];
  }

  Frame.Builder getFrame(int loopIndex) {
    Frame.Builder frame = frames[loopIndex];
    if (frame == null) {
      frame = Frame.newBuilder();
      frames[loopIndex] = frame;
    }
    return frame;
  }

  void flush(int sourceNodeId) {
    for (int loopIndex = 0; loopIndex < frames.length; loopIndex++) {
      Frame.Builder frame = frames[loopIndex];
      if (frame != null) {
        frames[loopIndex] = null;
        context.countEvent(LoopEvent.FRAME_ROUTED_TO_SIBLING);
        environment.sendToLoop(loopIndex, frame.setSourceNodeId(sourceNodeId).build());
      }
    }
  }
}
