package io.cedarleaf.tx.server.loop.messaging;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.cedarleaf.tx.api.NodeGrid;
import io.cedarleaf.tx.server.loop.context.LoopComponent;
import io.cedarleaf.tx.server.loop.context.LoopContext;
import java.util.Map;

/**
 * Decides how long a message may wait to share a frame, and whether it shares more frames on two
 * hops through the {@link NodeGrid}. Turns alone batch little when a loop has many peers.
 *
 * <p>The delay rises while the loop exceeds its frame rate, but only to a few measured round trips.
 * Where packets are cheap, round trips stay short, and so does the delay. Where they saturate a
 * core, a tunnel or a host, its queue lengthens them. The rate itself rises while the node has CPU
 * time to spare. See journal/frame-pacing.md.
 */
public final class FrameBudget implements LoopComponent {
  static final long MAX_DELAY_NANOS = MILLISECONDS.toNanos(24);
  private static final long MIN_DELAY_NANOS = MICROSECONDS.toNanos(250);
  private static final int MAX_DELAY_ROUND_TRIPS = 8;

  /** Two hops begin once they need this fraction of the direct frames, and end above the next. */
  private static final double AGGREGATION_START_RATIO = 0.75;

  private static final double AGGREGATION_END_RATIO = 0.9;

  /**
   * With fewer peers than the maximum, turns batch by themselves as the load grows, and a delay
   * only adds latency. The permitted rate rises in proportion, down to the minimum.
   */
  private static final int MAX_PEER_COUNT = 32;

  private static final int MIN_PEER_COUNT = 4;
  private static final int SMOOTHING_TICKS = 16;

  /** The frame rate rises below this CPU utilization, and falls above the next. */
  private static final double SPARE_UTILIZATION = 0.7;

  private static final double SHORT_UTILIZATION = 0.85;
  private static final double RATE_INCREASE = 1.1;
  private static final double RATE_DECREASE = 0.5;

  /** Such a round trip shows a queue that no CPU utilization does, as in a tunnel or a host. */
  private static final long QUEUEING_ROUND_TRIP_NANOS = MAX_DELAY_NANOS / 2;

  private final LoopContext context;
  private long delayNanos;
  private long meanDelayNanos;
  private long roundTripNanos = MIN_DELAY_NANOS;
  private boolean aggregating;
  private long windowStartNanos;
  private long frameCount;
  private long messageCount;
  private double messageRate;
  private long aggregatedTickCount;

  /** Multiplies the frame rate, up to that of the smallest cluster. */
  private double rateFactor = 1;

  public FrameBudget(LoopContext context) {
    this.context = context;
    this.windowStartNanos = context.getNowNanos();
  }

  /** Returns the longest wait of a message. It is 0 while the loop is well within its rate. */
  long getDelayNanos() {
    return delayNanos;
  }

  /** Returns the least time between the frames of one link. */
  long getIntervalNanos() {
    return aggregating ? delayNanos / 2 : delayNanos;
  }

  boolean isAggregating() {
    return aggregating;
  }

  @Override
  public void addEventCounts(Map<String, Long> counts) {
    counts.merge("tick_aggregated", aggregatedTickCount, Long::sum);
  }

  /** Counts a frame in either direction. */
  void countFrame() {
    frameCount++;
  }

  /** Counts a message that could take two hops. */
  void countMessage() {
    messageCount++;
  }

  /** Tracks about the 70th percentile. Queues raise it early, and a few slow peers do not. */
  void recordRoundTrip(long sampleNanos) {
    roundTripNanos =
        sampleNanos > roundTripNanos
            ? Math.min(roundTripNanos * 9 / 8, MAX_DELAY_NANOS)
            : Math.max(roundTripNanos * 19 / 20, MIN_DELAY_NANOS / MAX_DELAY_ROUND_TRIPS);
  }

  /** Called a few times a second, with the highest CPU utilization that frames add to. */
  public void adjustRate(double utilization) {
    if (utilization > SHORT_UTILIZATION || roundTripNanos > QUEUEING_ROUND_TRIP_NANOS) {
      rateFactor *= RATE_DECREASE;
    } else if (meanDelayNanos < MIN_DELAY_NANOS) {
      // A sudden load must find a rate that is safe, not one that was never used.
      rateFactor /= RATE_INCREASE;
    } else if (utilization < SPARE_UTILIZATION) {
      rateFactor *= RATE_INCREASE;
    }
    rateFactor = Math.clamp(rateFactor, 1, (double) getPeerCount() / MIN_PEER_COUNT);
  }

  @Override
  public void tick(long tickNumber) {
    long nowNanos = context.getNowNanos();
    long windowNanos = Math.clamp(nowNanos - windowStartNanos, 1, SECONDS.toNanos(1));
    windowStartNanos = nowNanos;
    long allowedCount = getMaxFrameRate() * windowNanos / SECONDS.toNanos(1);
    long nextDelayNanos;
    if (frameCount > allowedCount) {
      nextDelayNanos = Math.clamp(delayNanos * 9 / 8, MIN_DELAY_NANOS, MAX_DELAY_NANOS);
    } else {
      nextDelayNanos = delayNanos < MIN_DELAY_NANOS ? 0 : delayNanos * 15 / 16;
    }
    delayNanos = Math.min(nextDelayNanos, MAX_DELAY_ROUND_TRIPS * roundTripNanos);
    // Links tend to send in the same tick, so a remainder carries over.
    frameCount = Math.clamp(frameCount - allowedCount, -allowedCount, allowedCount);
    messageRate += (messageCount * 1e9 / windowNanos - messageRate) / SMOOTHING_TICKS;
    messageCount = 0;
    meanDelayNanos += (delayNanos - meanDelayNanos) / SMOOTHING_TICKS;
    aggregating =
        delayNanos > 0
            && estimateAggregationRatio()
                < (aggregating ? AGGREGATION_END_RATIO : AGGREGATION_START_RATIO);
    if (aggregating) {
      aggregatedTickCount++;
    }
  }

  private long getMaxFrameRate() {
    long baseRate = context.getOptions().batching().maxFrameRate();
    return (long) (rateFactor * baseRate * MAX_PEER_COUNT / getPeerCount());
  }

  private int getPeerCount() {
    return Math.clamp(context.getGrid().getNodeCount() - 1, MIN_PEER_COUNT, MAX_PEER_COUNT);
  }

  /** Returns the frames of two hops per frame of one, at equal delay, if all nodes act alike. */
  private double estimateAggregationRatio() {
    NodeGrid grid = context.getGrid();
    int neighborCount = grid.getRowCount() + grid.getColumnCount() - 2;
    if (neighborCount < 1 || messageRate < 1) {
      return Double.POSITIVE_INFINITY;
    }
    return NodeGrid.estimateFrameRate(2 * messageRate, neighborCount, meanDelayNanos / 2)
        / NodeGrid.estimateFrameRate(messageRate, grid.getNodeCount() - 1, meanDelayNanos);
  }
}
