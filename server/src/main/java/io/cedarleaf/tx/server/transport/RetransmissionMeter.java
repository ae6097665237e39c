package io.cedarleaf.tx.server.transport;

/**
 * Decides from TCP's count of retransmissions whether a connection loses over 1% of its packets.
 */
final class RetransmissionMeter {
  private static final int MIN_SEGMENT_COUNT = 100;

  private long frameCount;
  private long byteCount;
  private int previousRetransmissionCount;
  private boolean lossy;

  void countFrame(int sizeBytes) {
    frameCount++;
    byteCount += sizeBytes;
  }

  /**
   * Repeats the last result until enough has been sent for another.
   *
   * @param retransmissionCount the total since the connection was opened, which may wrap around
   */
  boolean pollLoss(int retransmissionCount, long maxSegmentBytes) {
    // Netty does not expose the kernel's count of sent segments.
    long segmentCount = frameCount + byteCount / Math.max(1, maxSegmentBytes);
    if (segmentCount >= MIN_SEGMENT_COUNT) {
      lossy = 100L * (retransmissionCount - previousRetransmissionCount) > segmentCount;
      previousRetransmissionCount = retransmissionCount;
      frameCount = 0;
      byteCount = 0;
    }
    return lossy;
  }
}
