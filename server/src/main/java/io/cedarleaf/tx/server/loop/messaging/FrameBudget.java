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
 * <p>The delay rises while the loop exceeds its frame rate, but only to a multiple of the measured
 * round trip. Where packets are cheap, round trips stay short, and so does the delay. Where they
 * saturate a core, a tunnel or a host, its queue lengthens them. The multiple falls while the node
 * has CPU time to spare. See journal/frame-pacing.md and journal/growth.md.
 */
public final class FrameBudget implements LoopComponent {
  static final long MAX_DELAY_NANOS = MILLISECONDS.toNanos(24);
  private static final long MIN_DELAY_NANOS = MICROSECONDS.toNanos(250);
  private static final int MAX_DELAY_ROUND_TRIPS = 8;
  private static final double MIN_DELAY_ROUND_TRIPS = 0.25;

  /** Two hops begin once they need this fraction of the direct frames, and end above the next. */
  private static final double AGGREGATION_START_RATIO = 0.85;

  private static final double AGGREGATION_END_RATIO = 1;

  /** Sixty nodes were faster without two hops at 1.5 times their frame rate. */
  private static final double MAX_DIRECT_RATE_FACTOR = 1.5;

  /** The replies to validations do not wait for the whole interval, which adds direct frames. */
  private static final double REPLY_FRAME_FACTOR = 1.2;

  /**
   * With so few peers, turns batch by themselves as the load grows, so the frame rate is higher.
   */
  private static final int MAX_SMALL_NODE_COUNT = 5;

  private static final int SMALL_CLUSTER_RATE_FACTOR = 8;
  private static final int SMOOTHING_TICKS = 16;

  /** The limit of the delay falls below this CPU utilization, and rises above the next. */
  private static final double SPARE_UTILIZATION = 0.7;

  private static final double SHORT_UTILIZATION = 0.85;
  private static final double FAST_LIMIT_FACTOR = 1.5;
  private static final double SLOW_LIMIT_FACTOR = 1.2;

  /**
   * The limit needs a second to fall from this, as the cores' utilization shows a new load late.
   */
  private static final double INITIAL_ROUND_TRIPS = 2 * MAX_DELAY_ROUND_TRIPS;

  /** Such a round trip shows a queue that no CPU utilization does, as in a tunnel or a host. */
  private static final long QUEUEING_ROUND_TRIP_NANOS = MAX_DELAY_NANOS / 2;

  /** With fewer messages per link and second, a delay merges too few to shorten that queue. */
  private static final int MIN_QUEUEING_LINK_RATE = 170;

  /** While a link is cut, frames are this many round trips to its relay apart. */
  private static final int RELAY_ROUND_TRIPS = 2;

  /** Covers several probes of a detour. */
  private static final long DETOUR_SAMPLE_LIFETIME_NANOS = MILLISECONDS.toNanos(500);

  private final LoopContext context;
  private long delayNanos;
  private long detourIntervalNanos;
  private long detourSampleNanos;
  private long meanDelayNanos;
  private long roundTripNanos = MIN_DELAY_NANOS;
  private boolean aggregating;
  private long windowStartNanos;
  private long frameCount;
  private long messageCount;
  private double messageRate;
  private long aggregatedTickCount;

  /** The longest delay, in round trips, unless it exceeds MAX_DELAY_ROUND_TRIPS. */
  private double limitRoundTrips = INITIAL_ROUND_TRIPS;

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
    return Math.max(detourIntervalNanos, aggregating ? delayNanos / 2 : delayNanos);
  }

  /**
   * Returns the least time between frames while a link of this loop is cut, or 0. A relay handles
   * each record twice, so the small batches of a loop with spare time would saturate it.
   */
  long getDetourIntervalNanos() {
    return detourIntervalNanos;
  }

  /** The round trip to the relay of a cut link shows how long its turns are. */
  void recordRelayRoundTrip(long sampleNanos) {
    detourIntervalNanos = Math.min(RELAY_ROUND_TRIPS * sampleNanos, MAX_DELAY_NANOS);
    detourSampleNanos = context.getTaskStartNanos();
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
  public void adjustDelayLimit(double utilization) {
    if (utilization > SHORT_UTILIZATION || isQueueing()) {
      limitRoundTrips *= FAST_LIMIT_FACTOR;
    } else if (meanDelayNanos < MIN_DELAY_NANOS || isSmallCluster()) {
      // A sudden load must find a limit that is safe, not one that was never used.
      limitRoundTrips *= SLOW_LIMIT_FACTOR;
    } else if (utilization < SPARE_UTILIZATION) {
      limitRoundTrips /= SLOW_LIMIT_FACTOR;
    }
    limitRoundTrips = Math.clamp(limitRoundTrips, MIN_DELAY_ROUND_TRIPS, INITIAL_ROUND_TRIPS);
  }

  @Override
  public void tick(long tickNumber) {
    long nowNanos = context.getNowNanos();
    long windowNanos = Math.clamp(nowNanos - windowStartNanos, 1, SECONDS.toNanos(1));
    windowStartNanos = nowNanos;
    if (nowNanos - detourSampleNanos > DETOUR_SAMPLE_LIFETIME_NANOS) {
      detourIntervalNanos = 0;
    }
    long allowedCount = getMaxFrameRate() * windowNanos / SECONDS.toNanos(1);
    long nextDelayNanos;
    if (frameCount > allowedCount) {
      nextDelayNanos = Math.clamp(delayNanos * 9 / 8, MIN_DELAY_NANOS, MAX_DELAY_NANOS);
    } else {
      nextDelayNanos = delayNanos < MIN_DELAY_NANOS ? 0 : delayNanos * 15 / 16;
    }
    double roundTripCount = Math.min(limitRoundTrips, MAX_DELAY_ROUND_TRIPS);
    delayNanos = Math.min(nextDelayNanos, (long) (roundTripCount * roundTripNanos));
    // Links tend to send in the same tick, so a remainder carries over.
    frameCount = Math.clamp(frameCount - allowedCount, -allowedCount, allowedCount);
    messageRate += (messageCount * 1e9 / windowNanos - messageRate) / SMOOTHING_TICKS;
    messageCount = 0;
    meanDelayNanos += (delayNanos - meanDelayNanos) / SMOOTHING_TICKS;
    aggregating =
        delayNanos > 0
            && hasTooManyLinks()
            && estimateAggregationRatio()
                < (aggregating ? AGGREGATION_END_RATIO : AGGREGATION_START_RATIO);
    if (aggregating) {
      aggregatedTickCount++;
    }
  }

  private long getMaxFrameRate() {
    long baseRate = context.getOptions().batching().maxFrameRate();
    return isSmallCluster() ? baseRate * SMALL_CLUSTER_RATE_FACTOR : baseRate;
  }

  /**
   * Returns whether the direct links would far exceed the frame rate even at the longest delay.
   * Otherwise forwarding each message costs more than its frames save. See journal/frame-waits.md.
   */
  private boolean hasTooManyLinks() {
    double directRate = 2e9 * (context.getGrid().getNodeCount() - 1) / MAX_DELAY_NANOS;
    return directRate > MAX_DIRECT_RATE_FACTOR * getMaxFrameRate();
  }

  private boolean isQueueing() {
    return roundTripNanos > QUEUEING_ROUND_TRIP_NANOS
        && messageRate > MIN_QUEUEING_LINK_RATE * (context.getGrid().getNodeCount() - 1);
  }

  private boolean isSmallCluster() {
    return context.getGrid().getNodeCount() <= MAX_SMALL_NODE_COUNT;
  }

  /** Returns the frames of two hops per frame of one, at equal latency, if all nodes act alike. */
  private double estimateAggregationRatio() {
    NodeGrid grid = context.getGrid();
    int neighborCount = grid.getRowCount() + grid.getColumnCount() - 2;
    // A call and its reply take one more round trip, which shortens their permitted waits.
    long intervalNanos = (meanDelayNanos - roundTripNanos) / 2;
    if (neighborCount < 1 || messageRate < 1 || intervalNanos <= 0) {
      return Double.POSITIVE_INFINITY;
    }
    return NodeGrid.estimateFrameRate(2 * messageRate, neighborCount, intervalNanos)
        / NodeGrid.estimateFrameRate(messageRate, grid.getNodeCount() - 1, meanDelayNanos)
        / REPLY_FRAME_FACTOR;
  }
}
