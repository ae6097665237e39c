package io.cedarleaf.tx.client;

import io.cedarleaf.tx.api.NodeGrid;

/**
 * Decides whether the client sends its requests only to one row of the {@link NodeGrid}, whose
 * nodes forward them along their columns. That costs a hop, and pays if the nodes are short of
 * packets and this client has too few requests for each of them to fill a batch.
 */
final class EntryPolicy {
  private static final long WINDOW_NANOS = 250_000_000;

  /** Forwarding begins once it needs this fraction of the packets, and ends above the next. */
  private static final double START_RATIO = 0.5;

  private static final double END_RATIO = 0.8;

  /** Nodes that ask for a shorter delay are not short enough of packets to pay for a hop. */
  private static final long MIN_ROW_DELAY_NANOS = 8_000_000;

  /** A busier client would load the nodes of its row far more than the others. */
  private static final double MAX_REQUEST_RATE_PER_NODE = 2_000;

  /**
   * A node that asks for this delay is best reached through its column, whatever the others ask.
   */
  private static final long HOT_NODE_DELAY_NANOS = 8_000_000;

  /** After this time, direct calls get the node's current delay. */
  private static final long HOT_NODE_RETENTION_NANOS = 1_000_000_000;

  /** In a smaller grid, a row is too large a part of the cluster. */
  private static final int MIN_NODE_COUNT = 16;

  private long windowStartNanos;
  private long responseCount;
  private long delaySumNanos;
  private boolean isSmallClient;
  private boolean usesRow;

  /** Returns whether a call for leader should go through the client's row. */
  boolean usesRow(Node leader, long nowNanos) {
    return usesRow
        || (isSmallClient
            && leader.batchDelayNanos >= HOT_NODE_DELAY_NANOS
            && nowNanos - leader.batchDelayTimeNanos < HOT_NODE_RETENTION_NANOS);
  }

  /** batchDelayNanos is the delay that the response has asked for. */
  void recordResponse(long batchDelayNanos, NodeGrid grid, long nowNanos) {
    responseCount++;
    delaySumNanos += batchDelayNanos;
    if (nowNanos - windowStartNanos < WINDOW_NANOS) {
      return;
    }
    double rate = responseCount * 1e9 / (nowNanos - windowStartNanos);
    long delayNanos = delaySumNanos / responseCount;
    isSmallClient =
        grid.getNodeCount() >= MIN_NODE_COUNT
            && rate <= MAX_REQUEST_RATE_PER_NODE * grid.getColumnCount();
    usesRow =
        isSmallClient
            && delayNanos >= (usesRow ? MIN_ROW_DELAY_NANOS / 2 : MIN_ROW_DELAY_NANOS)
            && NodeGrid.estimateFrameRate(rate, grid.getColumnCount(), delayNanos)
                < NodeGrid.estimateFrameRate(rate, grid.getNodeCount(), delayNanos)
                    * (usesRow ? END_RATIO : START_RATIO);
    windowStartNanos = nowNanos;
    responseCount = 0;
    delaySumNanos = 0;
  }
}
