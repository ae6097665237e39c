package io.cedarleaf.tx.server.transport;

import io.netty.util.internal.PlatformDependent;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Bounds the frames that wait in the long queues of this process, over all loops and peers. Any
 * number of nodes may request large results and receive them slowly. Thread-safe.
 */
final class SendQueueLimit {
  static final long MAX_BYTES =
      Math.max(2L * MessageChannel.MAX_FRAME_BYTES, PlatformDependent.maxDirectMemory() / 3);

  /** Every queue may hold this much, so that slow peers displace no heartbeat to another. */
  private static final int MAX_UNCOUNTED_BYTES = 2 << 20;

  private static final AtomicLong usedBytes = new AtomicLong();

  private SendQueueLimit() {}

  /**
   * Returns the bytes to release once the frame has left its queue, or -1 if it must be dropped. A
   * queue must leave its own size free, so the longest ones are refused first.
   */
  static int tryReserve(int frameBytes, long queuedBytes) {
    if (queuedBytes + frameBytes <= MAX_UNCOUNTED_BYTES) {
      return 0;
    }
    // mutation bound-send-queues: replace `MAX_BYTES` with `Long.MAX_VALUE`
    if (usedBytes.addAndGet(frameBytes) + queuedBytes > MAX_BYTES) {
      releaseBytes(frameBytes);
      return -1;
    }
    return frameBytes;
  }

  static void releaseBytes(long reservedBytes) {
    if (reservedBytes != 0) {
      usedBytes.addAndGet(-reservedBytes);
    }
  }

  static long getUsedBytes() {
    return usedBytes.get();
  }
}
