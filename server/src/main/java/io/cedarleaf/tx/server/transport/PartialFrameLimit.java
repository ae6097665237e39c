package io.cedarleaf.tx.server.transport;

/**
 * Bounds the large frames that one event loop is receiving, over all of its connections. Any number
 * of nodes may send one at the same moment, and each is allocated whole at its first byte.
 */
final class PartialFrameLimit {
  static final int MAX_BYTES = 2 * MessageChannel.MAX_FRAME_BYTES;

  /** Frames that combine several records are smaller, and are always received. */
  private static final int MAX_UNCOUNTED_BYTES = 2 << 20;

  private static final ThreadLocal<PartialFrameLimit> LIMITS =
      ThreadLocal.withInitial(PartialFrameLimit::new);

  private int usedBytes;

  private PartialFrameLimit() {}

  /** After its handshake, whose messages are not counted, a connection stays on one thread. */
  static PartialFrameLimit getForCurrentThread() {
    return LIMITS.get();
  }

  static boolean isCounted(int frameBytes) {
    return frameBytes > MAX_UNCOUNTED_BYTES;
  }

  boolean tryReserve(int frameBytes) {
    // mutation memory-partial-frames: delete `- usedBytes`
    if (frameBytes > MAX_BYTES - usedBytes) {
      return false;
    }
    usedBytes += frameBytes;
    return true;
  }

  void release(int frameBytes) {
    usedBytes -= frameBytes;
  }
}
