package io.cedarleaf.tx.server.loop.messaging;

import io.cedarleaf.tx.server.loop.context.LoopComponent;
import java.util.function.IntSupplier;

/**
 * Decides whether a lazy message may wait for another, from the number of client requests in
 * progress on the node. A rate would not do: a lone client sends its next request only after the
 * last response, so a wait slows it and batches nothing.
 */
public final class LoadGauge implements LoopComponent {
  private static final int MAX_IDLE_REQUEST_COUNT = 2;
  private static final int MAX_SAMPLE = 52;
  private static final int SMOOTHING_TICKS = 8;

  private final IntSupplier nodeRequestCount;
  private double meanRequestCount;

  public LoadGauge(IntSupplier nodeRequestCount) {
    this.nodeRequestCount = nodeRequestCount;
  }

  @Override
  public void tick(long tickNumber) {
    // The bound makes the mean fall soon after a burst.
    int sample = Math.min(nodeRequestCount.getAsInt(), MAX_SAMPLE);
    meanRequestCount += (sample - meanRequestCount) / SMOOTHING_TICKS;
  }

  public boolean isBusy() {
    return meanRequestCount > MAX_IDLE_REQUEST_COUNT;
  }
}
