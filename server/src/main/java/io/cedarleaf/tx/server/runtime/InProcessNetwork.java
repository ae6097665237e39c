package io.cedarleaf.tx.server.runtime;

import org.jspecify.annotations.Nullable;

/** Connects the loops of several nodes in one process, without sockets. */
public interface InProcessNetwork {
  /** Returns the loop that receives a frame of sourceId for targetId, or null if it is lost. */
  @Nullable LoopThread findReceiver(int sourceId, int loopIndex, int targetId);
}
